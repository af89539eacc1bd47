# A step can wait for the device under the node's one lock

Status: open.

The work on [large jobs](../large-jobs.md) took cold rows out of the steps, and left this. With 3 s added to each read of the log's files, one follower that
came back 20 writes behind kept its parent from taking any step for 18 s. A primary that is silent for so long is replaced, so writes wait, and nothing is lost.

`replica.Copy` reads the log inside a step when a child or a secondary catches up (`Read`), and when it checks a point below its tail (`Holds`, `PointAt`).
A takeover reads the receipts that it has not yet indexed. The bytes are bounded, and the time is not.

A fix needs a third answer, "not yet", from the log to the pure protocol, with a reader beside the steps and a rule for each caller. For feeding that is a
pause. But `Holds` decides whether an append is accepted and an acknowledgement counts, and "not yet" must never be taken for "no" there. Warming the
page cache before the step would only make the wait rarer. Neither was built.

A narrower form was examined, in which only feeding and attaching may get "not yet". The log then needs a cache of its own with reading ahead, since the kernel's test for cached pages is missing on some file systems.
Every repair of a tree would pass through that cache, and thousands of shards could evict each other's entries before they were used. Acknowledgements and takeovers would still wait. It was not built either.

Test: `TestAChildThatCatchesUpFromASlowDeviceDelaysNoStep` in `internal/server/node`, which is expected to fail.
