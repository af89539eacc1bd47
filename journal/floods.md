# Floods of writes on nodes that are short of processor time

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
A gate closes only when answers come, so a thin client with few answers never sheds. What is left to try is a refusal that tells a client to hold back all its writes to a group,
and a connection that is kept while its node only answers late.
