# A write that was handed back let its own pipeline's read pass it

Status: fixed.

**Found by** the tester of [the replies to a client that leaves](dropped-node-withholds-replies.md), which caused it.

**How it showed.** A follower was cut off for a second, and ioredis left it. Its pipeline's `SET` got `MOVED` and succeeded elsewhere, while the `GET` behind it was answered with the old value.

**Cause.** Only failed commands were handed back. The test for this also showed an older fault. When the node left a command unanswered, a `PING` or `WATCH` behind it still wrote its reply, which the client would take for the first one's.

**Fix.** Once a command has got `MOVED`, so do its shard's later ones, and the connection closes after those in hand. A failed read is not handed back in front of a write. If any write must get an error, no command beside it is handed back.
After a command that is left unanswered, nothing more is sent. No read missed its write in 48 pipelines.

**Cost.** A few more commands are sent twice, or get an error.

**Test.** `TestAClusterClientThatLeavesHearsOfEveryWriteThatMayHaveRun`.
