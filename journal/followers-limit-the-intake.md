# Followers limit a primary's intake

## The problem

On [24 machines](rig-runs.md), a flood let the primary take up to 29,000 writes a second, where the followers of two regions could apply about 9,000. They fell 10 s behind, changed parents, and refused a third of all reads.
The throttle waits until most followers lag by a second, so it never acted.

One machine shows the same. 27 nodes in six emulated regions get 20,000 reads and 1,000 writes a second from 600 clients, and then 50,000 more writes. The members share one processor, the seven followers of their two regions another, and the other 17 three.

Counters in the forwarders showed a second cause. A starved forwarder left up to 5 s of writes in its sockets, and refused nothing meanwhile. After half a second without a refusal, its clients took the flood for ended and sent all of it again.

## The design

A follower reports when its proofs are 250 ms older than usual, and whether it gains. Once an eighth of the followers keep losing ground, the primary limits its operations, but never to under 1.25 times its usual load.
Writes then wait before their step, so the [credits](credits.md) see an ordinary queue. Callers that wait for their answers are slowed, and not refused.
A client that has heard of a flood earns 1.5 writes for each prompt confirmation and half a write for a slow one, and silence no longer ends that.

| Option | Verdict |
|---|---|
| The throttle with a lower threshold | It refuses at the primary, after the forwarder has paid for the write, and an import would get errors. [Tried before](recovering-under-load.md#floods-that-passed-for-outages), and not again. |
| One rule in place of the throttle | Not built. The throttle counts bytes, picks the heaviest shard and may go under the usual load, which a narrow link needs. It stays as the last resort. |
| Intake that starts slowly, as TCP does | It would spare the first second, but hold up every import on an idle cluster. Not built. |
| A client that sheds before any refusal | It cannot tell a flood from an import that begins during a failover. Not built. |
| **A limit that makes writes wait** | Chosen. |

## What each change gains

Each row is one flood of 60 s. The first four builds differ only in the two changes.

| Build | Confirmed a second | Of those, in time | Reads in time; in the worst second | Worst lag p99, s | Seconds in which refusals took over 1 s, at p99 |
|---|---|---|---|---|---|
| Neither change, twice | 22,900; 21,500 | 59%; 63% | 92%; 81% and 93%; 70% | 10.6; 10.7 | 60; 57 |
| Only the client's | 22,000 | 59% | 85%; 65% | 10.7 | 47 |
| Only the limit | 14,200 | 89% | 99.65%; 92% | 1.5 | 28 |
| Both, twice | 14,300; 13,900 | 98%; 97% | 99.95%; 98% and 99.92%; 97% | 1.2; 1.5 | 7; 6 |
| With the repairs for the usual load and for a link's part, twice | 12,800; 14,900 | 97%; 91% | 99.99%; 99.8% and 99.75%; 93% | 1.6; 1.8 | 6; 16 |
| **And with lateness that must last, twice** | 11,200; 14,400 | 91%; 94% | 99.1%; 88% and 99.97%; 99% | 2.1; 1.0 | 14; 9 |

**At first it cost writes where the followers would have kept up.** With 21 nodes, of which the members and three followers share a processor, 100,000 writes a second were offered for 30 s.
Without the changes 17,600 were confirmed and 90% of those in time, and with them 12,300 and 96%. No read was late in either. A short stop of the members makes every follower late at once, which is probably what caused most cuts there. Once lateness had to last, one run confirmed 17,500, and 94% of those in time.
2,048 writers that each wait for an answer, with twelve nodes on four processors, made 50,500 and 51,900 writes a second before, and 58,500 and 52,400 after.

## What failed on the way

| Version | What happened | Change |
|---|---|---|
| Late writes were exempt, for an outage's sake | Starved forwarders made many, and the primary took twice its limit. | No exemption. No limit begins after a takeover or a long stall until the followers have kept up for 3 s. |
| Fewer spare credits under a limit | After each cut, the full windows made writes take 1.2 s. 86% were in time. | Each link is told its part of the limit, which bounds its window at once. That gave 93%. |
| The limit rose as quickly after every cut | It overshot every 7 s, and once the followers fell 6.8 s behind. | It rises more slowly after each overshoot, and only while it is filled. |
| A flood began after 200 ms if three times the confirmed writes came | The model's first refusal came after 0.64 s, and not 1.0. But it shed 1,168 of the 2,000 writes of clients that had changed their forwarder. | Dropped. |
| A limit lasted while 70% of it was used | The usual load is 80% of the lowest limit, so one hiccup left a limit for good. | It ends 3 s after it was last filled. |
| The usual load was a minute's average | On 24 machines, 75 s after the load had begun, the limit fell under it for 11 s. The model repeated that. | It is an average over 20 s. |
| A link's part followed its own writes | Nothing brought back a link that had fallen behind. | It gets at least its share of the spare credits. |
| One report of late followers was enough for a cut | A secondary that stopped for 0.4 s every 5 s brought pipelined writes from 23,000 a second down to 1,000. | Lateness must last for 0.3 s, or for 0.9 s if the primary's own proofs were late. The same stops then began no limit. |

A link that joins a flood also took the queue that it found for part of its trip. While it sheds, it now believes at most 250 ms beyond the layout's distance.

## Who gets nothing in a flood

Two findings on 24 machines looked like starvation. Both have plainer causes, but the search found a third case in the model.

**One shard confirmed nothing for one region for 10.6 s.** That region had only 611 writes confirmed in those eleven seconds, or seven for each shard. So a shard with none is likely to be chance, and the fault was the link's small part.
With the repair above, the next run's longest gap was 1.8 s. The gaps of 4 to 7 s on one machine came with only 1,000 users, which leaves some shards very few writes. I did not trace those to a shard.

**A client that wrote in sequence had nothing confirmed for 63 s.** Its timeout was 450 ms. In calm its writes took at least 388 ms, and 14 of 25 failed already.
The flood added about 100 ms to the other clients' quickest writes, and 270 to 420 ms to the medians of those with longer timeouts. No order of the forwarder's queue could have saved it.

**A hot shard can get nothing once the others alone fill the primary.** [That is open](bugs/flood-starves-its-hot-shard.md).

## What is left

- [The first seconds](bugs/flood-begins-with-late-answers.md) still have late answers, and so have the peaks of the limit.
- A quiet client is shed like any other that shares its forwarder, unless it has a token of its own. On 24 machines, those that wrote in sequence with timeouts of a second or more had 45 to 70% of their writes confirmed, and none for up to 7 s as the flood began.
- Limits also began in calm on 24 machines, before lateness had to last, when a region's head was on a full machine. They cost the usual load nothing, but would slow a backlog.
- A flood that is already under way when a primary takes over meets only the throttle.
