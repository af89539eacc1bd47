# Floods of writes on nodes that are short of processor time

[Credits](credits.md) have since replaced the throttles on writes that this entry describes.

All figures are single runs on a shared and busy host, with TLS and six emulated regions.

## One flooded shard

A follower that got a tenth of a processor fell behind on its whole feed, and [refused its other shards' reads](bugs/hot-shard-with-starved-followers.md) in four runs of four.

| Option | Result |
|---|---|
| The primary slows a shard when any one follower lags | One sick follower would then hold a healthy shard to 64 KiB/s. Not built. |
| The follower drops the flooded shard's feed when that shard's proofs come late | Reads were refused in one run of two. A copy that attaches again has yet to learn its usual delay, so it reacts late. |
| The same, when any live shard's proofs come late | Chosen. Reads were refused in one run of three, so the bug stays open. |

The shard comes back half a second later as catch-up, which has a lane and a budget of its own. The price is that its parent reads it from the log.

## Five times the peak

The first rig is that of [the line](the-line.md), with 2,000 clients and 2,000 reads/s. It answered 2,500 writes/s within a second on full processors. The second has six nodes and the control store on
one processor, and 1,000 clients. Half of its regions have no follower.

| Rig | Writes offered/s | Build | Answered/s | Within a second | Reads within a second | Changes of role |
|---|---|---|---|---|---|---|
| First | 12,000 | With the line | 4,150, 5,860 | 303, 389 | All but one a second | 0 |
| First | 12,000 | And the three bounds below | 5,811 | 717 | All but eight a second | 0 |
| Second | 10,000 | With the line | 227 | 12 | 1,752 | 0 |
| Second | 10,000 | And the three bounds | 467 | 112 | 1,746 | 0 |

With the first rig's 24 nodes on two processors, no write was answered, with or without the first bound.

The commit "Keep clients to half of a late node's time, and bound a forwarder's whole queue" has the bounds, and was reverted:

- While a node's steps or its fellow members' answers are habitually 50 ms late, it begins no Go client's frame in the first half of each 20 ms.
- It then also lets in a quarter as many clients.
- A forwarder has one gate for all its shards. Each shard's own gate keeps at least 32 writes, which for 86 shards is seconds of a primary's work.

They doubled the writes that were answered in time, but from a share that is useless either way, and they change which requests are shed on any busy machine.

In the second rig's profile, handshakes took about 40% of the nodes' time, and nearly every write failed by its timeout and not by being shed. Clients kept losing their connections and dialling again.
A gate closes only when answers come, so a thin client with few answers never sheds. A connection that is kept while its node only answers late is untried.

## A bound on the forwarder's whole queue

Counters showed why the third bound had gained so little. A thin client's budget let it retry nearly every refused write, so 12,000 offered became up to 23,000 attempts a second. A retry had waited half a second,
and took the place of a write that could have been in time. So a flood now has a refusal of its own. A client does not retry it, and sheds its next three writes itself. That needs no rate, and suits thin and busy clients alike.

These are on the first rig, whose peak varied from about 5,000 to 9,000 writes a second with the host's load. Unless a row says otherwise, the flood begins while the crowd connects.

| Build | Offered/s | Answered/s | Within a second |
|---|---|---|---|
| Before | 12,000 | 8,220 | 2,052 |
| Before | 30,000 | 6,224, with one change of role | 207 |
| The queue is cut to 250 ms of the answers' rate | 12,000 | 8,483 | 8,296 |
| The same, but not while it drains by itself, and with [new writes first](after-an-outage.md) | 6,000 | 2,843 | 2,779 |
| The same | 30,000 | 10,211 | 388 |
| The limit rises while delays are under 400 ms, and the usual rate never falls under it | 6,000 | 4,780 | 4,585 |
| The same | 30,000 | 5,284 | 325 |
| Chosen: the same, as a burst on a connected crowd, from its ninth second on | 25,000 | 8,000 to 9,400 | 6,800 to 9,400 |

The first success misled me. On full processors a write takes about 250 ms too long however few there are, since frames cost more than writes. A limit that follows the rate then feeds on itself,
and it also shed 4 to 7% of the usual load in two calm runs of the crowd's tests. `TestALimitEndsWithItsFloodAlthoughWritesStaySlow` shows that in a model.

What is left:

- Almost no write of the burst was in time for its first seven seconds. I believe that the forwarders, with a seventh of a processor each, fall behind on their sockets before any client has heard a refusal.
- A flood of four to six times the peak that begins while the crowd is in line did not settle in 15 s. Most of its writes reach the forwarders late, and the generators' processors were full too.
- A thin crowd that writes straight to the primary has no such bound. On the second rig, 20,000 offered still left almost no write answered.

## Redis clients

Five nodes shared one processor, and 2,000 connections each kept one `GET` or `SET` in flight on the primary. No role changed, and the lag's p99 was 16 to 28 ms. Another client's writes waited with the crowd, for a median of 150 to 175 ms.
Connections are served from [one queue](one-loop.md) that yields to the protocol, and [share its steps](bugs/crowd-queues-for-the-engine.md). So the bound on clients' share of the time was not brought back.
