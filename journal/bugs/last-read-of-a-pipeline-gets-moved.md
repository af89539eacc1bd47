# A pipeline's last read passed for a lone one

Status: fixed. [A longer pause can still split a pipeline](pause-splits-a-cluster-pipeline.md).

**Found by** the tester of Redis clients. The last release has it too.

**How it showed.** A redis-rb cluster client sent pipelines of an `INCR` and a `GET` while a node was drained and undrained, and 27 of 5,799 counted twice. So did node-redis 4 with a `SET` of 20 KB between them, and version 6 threw although the writes had run.

**Cause.** These libraries send a pipeline in pieces. The `GET` came while the write committed, made a batch of its own, and got the `MOVED` of a lone read. The library then sent the whole pipeline again.

**Fix.** Before the replies to writes leave, the node looks whether more has come. That cannot be in answer to them, so it does not count as alone. None of 5,128 pipelines of redis-rb was wrong, and none of about 1,800 of node-redis. On overloaded cores, one of 8,152 still was.
ioredis is left out, since it sends a pipeline in one piece, and a planned stop relies on its reads.

**Cost.** One system call for each batch of a cluster client that is writing. A program that always has a write under way on a connection is referred later.

**Test.** `TestAReadThatComesWhileItsPipelineCommitsIsNotAlone`.
