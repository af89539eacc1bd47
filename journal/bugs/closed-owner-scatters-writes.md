# ioredis scatters a key's writes once their owner has closed its connection

Status: fixed. Shards have no owners any more: each server is [a cluster of one master](../one-master.md), and sends no `MOVED`. The rest of this page is about the owners.

**Found by** reading ioredis, as the rest of [the bug with rolling restarts](planned-stop-swaps-cluster-writes.md).

**How it shows.** An owner crashes, or stops while a cluster client sends it nothing. Until that client renews its map, it sends each command for that owner to a random node.
With ten `INCR`s of each key every 3 s and no reads, 25 of 180 keys had them out of order in 8 restarts. A lone read or `slotsRefreshInterval` ends that state.

A client that gives no name and has `enableReadyCheck: false` is never sent away, and so is hit even if it is busy. The tester of the client fixes saw 15 of 3,603 keys swapped in planned stops, against none while every nameless client that spelled in small letters was sent away.
That rule [doubled the pipelines of redis-rb](send-off-doubles-a-ruby-pipeline.md), which begins in the same way. Either choice gives one of them a wrong answer. This one is what `c8817e44` did, and it leaves both libraries right with their default settings.

A client that neither reads nor ever waits for a reply is also hit in a planned stop. Its new writes pass those that are on their way back with `MOVED`. At about 5,000 writes a second, 509 and 1,006 of some 133,000 were out of place in 8 restarts, against about 1,800 in 15 before the fix.

The sending away has a cost of its own, which has no marked test. It answers writes with `MOVED`, where the manual promises that only for a lone read. With `enableAutoPipelining`, ioredis also [refuses a few commands](../changes-of-owner.md#a-planned-stop) whose keys have come to have different owners, and [pipelines that never pause](send-off-splits-a-pipeline.md) can fail. None of those has run.

**Why no node can order them.** ioredis renews its map only on its timer, or when a command fails. An idle connection has no command to fail, and a reply that nobody asked for only raises an error in the library.
The next writes then reach different nodes, with nothing that shows their order or their sender. `MOVED` would not restore it, since those nodes' replies race too.

Wait for a write's reply before the next write to its key, send both in one pipeline, or use a gateway. With `enableAutoPipelining`, the writes of one tick stay together.

**Test.** `TestEachServerIsAClusterOfOneMaster`.
