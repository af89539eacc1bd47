# Notifications

**Problem.** A chat server must hear of changes for every user who is connected to it. `CS.CHANGES` waits 0.8 s for each idle tag, so 100 tags took 80 s on one connection.

## Decision

A message is an effect in its channel's log. It gets the log's order, its atomicity with writes, its request ids and its tree, and needs no protocol of its own.
`Entry.Effects` leaves messages out and `Entry.Messages` yields them, so the state, feeds, `WATCH` and backups cannot take a channel for a key.

Each node, gateway and Go client has one hub, with one open request for each shard in which it has channels. The request names the position at which the last one ended,
so any copy can answer, and nothing is lost or repeated. The price is a commit for each message: 2 ms on two busy cores, against Valkey's 0.1 ms.

## How a node knows what to send

Only the last of these was built.

| Option | Why not |
|---|---|
| A watch for each channel | 100,000 channels would be 125,000 requests a second while idle. |
| All of a shard's messages, filtered by the hub | Every gateway would get every message of the cluster, and any token would learn every tag. [Patterns](patterns.md) came later, with a right of their own. |
| All channels in each request | With 100,000 channels in 16 shards, each message would cost a request of 60 KB. |
| A stream that the node pushes | It needs its own failover, flow control and choice of copy, which the router already has for reads. |
| **The node remembers a numbered set of hashes, and requests carry changes** | Chosen. The set is only a cache: a node that lacks it says so, and gets all of it. A message took 2.0 ms with one channel, and 2.1 ms with 100,000. |

## Two races

A new channel is missing from the request that is open, whose answer could pass over its first messages. So a subscription is confirmed only once that request has ended.
Cancelling it each time would starve a feed whose channels change faster than a round trip. So a request with changes does not wait and is not cancelled, and only one without them is.

A feed may lag, and would give a new subscriber messages from before its time. So each subscription starts at a position read at age 0. A pipeline of `SUBSCRIBE`s
shares that round, which would otherwise be paid 100,000 times.

## Left

Every message wakes all of its shard's listeners on a node, and each reads the entry from the log. That is cheap for a pool of gateways. Thousands of Go clients that subscribe
straight at one node would need an index from channels to listeners.
