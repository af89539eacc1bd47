# An `UNKNOWN` write can land after a write that arrives later than its error

Status: open.

The journal admitted that an `UNKNOWN` write could land after later ones, if it had an `ID` or the client paused.

Now [one fence](../pipeline-order.md#one-fence) refuses every write that arrived before the error left, with or without an `ID`, and however the client paused before that. `TestNoWritePassesOneThatFailed` shows it.
No attempt starts after its call has ended, so a write with an `ID` passes a later one in its shard only if the client repeats it.

One case is left: a write to another shard that arrives after the error, from a client that was silent for 100 ms and has not read the error. The node sees the same bytes at the same times
as from a client that has read it and moved on, whose write the manual promises to take. Refusing both would let one dead shard stop all writes of every pooled connection that had touched it.
Holding the second write until the first is settled does the same. Holding the error back breaks the limit of 4.5 s. Nor can the first write be withdrawn: it may be in the log of a member that cannot be reached, and that member may later commit it.

A second reader checked this argument. It shows that the order of a pipeline and the freedom of other shards conflict, and that the second was chosen. It leaves out two ways to keep the order at that price. Holding the next write for one more try at settling the first would confine the bug to outages of over about 9 s. Closing the connection after the error would end it for that connection, but ioredis would then send the second write again on a new one.

`TestAWriteThatArrivesAfterTheErrorLeftDoesNotPassAnUnknownOne` is expected to fail.
