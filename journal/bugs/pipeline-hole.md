# A pipeline went on past a dead shard after its client had left

Status: fixed.

The tester of recorded histories sent writes to a dead shard and a live one, and hung up. Only the second was stored.

Other shards went on after `UNAVAILABLE`, which leaves a hole that only a client who reads the error knows of.

Now [one fence](../pipeline-order.md#one-fence) holds back all that had arrived. In the default order, one dead shard now fails the rest of a pipeline, and the error comes up to 0.4 s later.

`TestNoWritePassesOneThatFailed` shows it.
