# A shard's writes succeeded behind refused ones

Status: fixed.

The tester of Redis clients sent 300 writes to a shard that was down for 7 s. The first 91 were refused, and the rest stored.

A refusal reached only to the end of the read buffer.

Now [one fence](../pipeline-order.md#one-fence) holds back all that had arrived. In the default order, one dead shard now fails the rest of a pipeline, and the error comes up to 0.4 s later.

`TestNoWritePassesOneThatFailed` shows it.
