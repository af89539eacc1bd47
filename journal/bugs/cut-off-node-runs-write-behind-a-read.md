# A node that was cut off ran a write seconds after its client had left

Status: fixed.

**Found by** the tester of client libraries.

**How it showed.** A follower was cut from the other nodes for 7 s. redis-py sent it `GET k` and `SET k old`, timed out after 6 s, and wrote a newer value elsewhere. When the cut healed, the key went back, in 3 of 4 runs. ioredis and node-redis needed no pipeline, since their tasks share a connection.

**Cause.** Each request of a window had 4.5 s of its own. So the write began when the read had failed, and was still being tried long after the hang-up.

**Fix.** A hang-up counts if a request has stood still for 2.5 s, as it does between windows. A write that has waited while another request took nearly all its time gets only one second. No key went back in 4 runs, nor in 21 cuts under the shared connections.

**Cost.** Behind a request that ran out of time, a write fails if its shard does not answer within a second.

A write that has started when its client leaves is [another bug](dropped-owner-keeps-retrying.md).

**Test.** `TestAWriteBehindARequestThatRanOutOfTimeGetsLittleMore` and `TestALaneThatGoesOnAfterALongReadRunsNoWriteOfAClientThatHasLeft`.
