# Caches in the client

valkey-go refused to connect on its defaults, and one hot key took 43,000 reads a second to a single follower. `CLIENT TRACKING` removes those reads, but the promise on staleness must then reach the client.

## How a server learns of changes

None of the losing designs was built. The rates are worked out for 200,000 writes a second, 4,096 shards and 1,000 gateways.

| Design | Verdict |
|---|---|
| Each server hears the hash of every changed key | It is only 1.6 MB a second, but with 49 writes a second in each shard, up to one request for each write. Every gateway would pay for all writes of the cluster. |
| The follower that answers a read remembers it | Reads move between followers, and a follower's death would drop every cache. The read path would pay. |
| The hub of channels, with keys as channels | A subscription starts at the end of the log, after a round to the primary. A key must be followed from its read's own position. |
| **A feed for each shard, for just the tracked keys, which goes back to a read's position** | A first read costs up to two requests, and a write costs only the servers that track its key. Any follower can take over, so a failover drops nothing. |

A key is entered when its reply is written, and not when its command starts. With the second, `GET k; SET k; GET k` in a pipeline loses the second read's entry to the write's invalidation.
An entry outlasts one change, so a hot key's next read needs no request: 100 writes and reads took at most 103.
Each new key leaves a waiting request behind on its node for 0.8 s, so a node now ends a listener's request when the next one comes.

## The proof

A feed's answer was no proof of anything: it may have been admitted with a proof 5 s old, and then have waited. Asking with a smaller age would have dropped all caches in every failover of over 2 s.
So the node says at which age the read rule would have admitted the request, in steps of 200 ms, and the server counts from when it sent that. Stopped clocks are then judged as for a read.
A new key is as old as its read until an answer covers it. So tracked reads may be 4.5 s old, and a key that is not covered within 0.4 s is invalidated.

## A connection's own writes

Invalidating the named keys at once would miss a script's other keys, and fire for a `SET NX` that failed. The reply instead waits until the feed has passed the write, if one of its keys is cached.
At first only the writer's own keys counted. But valkey-go writes on one connection and caches on another, so the wait now covers every client of the server.
The two connections still race within that library: it missed an own write 24 times in 5 s here, and 28 times on Valkey.
`NOLOOP` goes by the write's position. Several connections' writes can share an entry, and another's change would then have been hidden, so such a connection's writes get entries of their own.

A connection used to keep its socket to itself for a whole batch. An invalidation could then have waited 4.5 s behind a write in a failover, or for ever behind `BLPOP`. It now lends the socket whenever it waits between two replies.

## What a first read costs

On two busy cores, with keys that were never read before, a `GET` through a gateway took 149 µs of all servers' processor time without tracking, and 451 with it. In pipelines of 32 it took 9 and 54. A key pays that back on its third to sixth hit.
