# What an outage leaves behind

[Credits](credits.md) have since replaced the throttles on writes that this entry describes.

All figures are single runs on a shared and busy host, with TLS and six emulated regions. Counters were added to the router and the node for them.

## New writes go first

In `TestCrowdIsServedAfterAPowerLoss`, the cluster takes writes again 7 to 10 s after the restart, and about 18,000 then wait. It confirms 4,500 a second, and 2,000 new ones come.
Taken in order, every write was late for eight more seconds. Meanwhile the waiting writes went back and forth: the forwarders sent up to 15,000 a second to a primary that could take none yet.

| Option | Verdict |
|---|---|
| Shed new writes until the backlog has gone | The [bound on floods](floods.md) did this by mistake at first. It failed 3,062 writes of the usual load after a stop of 7 s. |
| Each client spreads its own backlog over a fixed time | A thin client cannot know how much room there is, so an idle cluster would be as slow as a full one. Not built. |
| The primary takes the newest first | The backlog is in its sockets, in order. Not built. |
| The forwarder keeps late writes back, and sends them as their answers earn room | Chosen. |

A forwarder cannot see how long a write has waited in a line or for a dial. So the client marks it, with a prefix of two bytes.

| Build | Writes in time, 10 to 13 s after the restart | Failed |
|---|---|---|
| In order | 4.6% | 608 |
| 256 late writes at once, 128 a second, and 200 ms of queue | 54% | 1,362 |
| 128, 64 and 150 ms. The backlog counts as no flood, and a stalled primary gets a frame every 24 ms at most. | 100% | 0 |

The first write came after about 10, 9 and 7 s in those runs, so they overstate the gain. The backlog itself took over 8 s, and then about 6 s in both.
I had thought of six forwarders, but after a power loss the crowd writes through all 21 followers, and each has its own allowance.

The price is that a late write waits longer while the cluster has less room to spare than its load. So that it does not time out, it leaves anyway with 4 s left. That rule came after these runs. Clients that write straight to a primary gain nothing.

## Reads doze

On separate machines, an outage took the generators from 10 processors to 32. Each waiting read went over its group's nodes four times a second, so the cost grew with the pile.
Now eight reads a second do, and the first that is served wakes the others. With 400 clients and 12,000 reads/s:

| The clients' processors | In service | While the nodes recover |
|---|---|---|
| Before | 1.4 | 2.4 to 2.9 |
| With dozing | 1.7 | 1.5 |

While every port refused, both took 1.9, mostly for about twelve dials a second from each client. That is unchanged.

## The pile's own cost

Generators of two cores on separate machines still went from 17 processors to 33 in an outage, and fell 10 s behind. One of them, with 70,000 reads/s and 71 clients behind a gateway, was profiled on one machine.
Its 30 nodes were killed for 10 s. These are seconds of CPU in the 20 s from the kill, in two runs each.

| Where | Before | After | Change |
|---|---|---|---|
| Ending a pass | 3.4, 3.5 | 0.25, 0.22 | A gateway's clients doze too. A read that only awaits its answer pauses longer in a long pile. |
| Dropping a failed dial | 1.4, 1.3 | 0.4, 0.4 | It looks at that connection's queue, and not at every call. |
| Choosing a reader | 1.5, 1.6 | 0.55, 0.7 | When every node has failed, that is found out every 3 ms, and not for each read. |
| All | 27.7, 28.5 | 24.4, 22.9 | In service it takes 22. |

Keeping the times in the agenda's own array, and not in the calls, saved less than I expected: the cache misses moved from comparing two calls to swapping them.
What is left is the backlog itself. A client that has 5 s of reads waiting needs the processor time for their answers, beside that for the new ones.

## Hedges that dial

While 300 clients arrived, their hedges opened 640 connections, beside the 600 that they needed. A read now opens one only after 250 ms of waiting, which the reads of a busy client add up at once.
In a flood, 2,000 clients had kept opening about 100 a second. In the arrival I saw no clear gain, since the first clients there carry the whole load, and nodes that are that late refuse a new session's reads.
The price is that a thin client with no spare connection waits 250 ms, and not 15, when its follower freezes.

## A former member's reads

After faults on separate machines, the least busy follower served 0.13 to 0.36 of the mean. A client took a node for a member until it had heard of the change for every one of 86 shards, and a thin client
hears of about two a second, mostly the same ones. It now goes by the last change that it has heard of. `TestReadsComeBackToAFormerMember` covers it. Whether that was the only cause there is not established.

## Handshakes at the opening

With 2,000 clients, the nodes shake about 1,000 hands a second for the four seconds after their lines open, and in one run confirmed almost no write for three of them.
I guessed that a node with a tenth of a processor spends all of it on handshakes. The commit "admit: rest between handshakes for three times their timer's lateness" bounds that, and was reverted.
From the first write until the load was served took 7 s with it, and 5 s without. The handshakes must be done anyway. What is left to try is one connection for each client until the cluster is calm.
