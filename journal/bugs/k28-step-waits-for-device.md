# A step can wait for the device under the node's one lock

Status: fixed for every copy that catches up.

The work on [large jobs](../large-jobs.md) took cold rows out of the steps, and left this. With 3 s added to each read of the log's files, one follower that
came back 20 writes behind kept its parent from taking any step for 18 s. A primary that is silent for so long is replaced, so writes wait, and nothing is lost.

`replica.Copy` read the log inside a step when a child or a secondary catches up (`Read`), and when it checks a point below its tail (`Holds`, `PointAt`).
A takeover reads the receipts that it has not yet indexed. The bytes are bounded, and the time is not.

A fix needs a third answer, "not yet", from the log to the pure protocol, with a reader beside the steps and a rule for each caller. For feeding that is a
pause. But `Holds` decides whether an append is accepted and an acknowledgement counts, and "not yet" must never be taken for "no" there. Warming the
page cache before the step would only make the wait rarer. Neither was built.

A narrower form was examined, in which only feeding and attaching may get "not yet". The log then needs a cache of its own with reading ahead, since the kernel's test for cached pages is missing on some file systems.
Every repair of a tree would pass through that cache, and thousands of shards could evict each other's entries before they were used. Acknowledgements and takeovers would still wait. It was not built either.

**Fix.** The "not yet" became a hint beside the read, and so can never be taken for an answer. `Log.Prepare` reads on another goroutine, and waits 50 ms for it, or not at all while another such read is late.
On a sound device nothing changes, so no repair of a tree passes through a cache. A late read is kept for a second, and at most 32 are, so shards wait for a place and evict nothing.

| Caller | While the entries are not at hand |
|---|---|
| A child attaches | It is taken as catching up, and gets neither entries nor proofs until its point has been checked. |
| A feed, or a primary's appends to a joiner | It sends none, and tries again in its next turn. Rounds go on. |
| A joiner's rejection, or its acknowledgement of an old entry | It counts as a lost message. The next round brings another. |

**What still reads in a step.** A proof is compared with an entry that was written a moment ago, which the page cache has. So is the record of an orderly stop. A secondary that doubts its primary after a restart of the control store checks the followers' logs against its own. Recoveries and relays [no longer wait](recovery-waits-for-device.md).

**Tests.** `TestAChildThatCatchesUpFromASlowDeviceDelaysNoStep`, `TestPreparedEntriesAreReadWithoutTheDevice` and `TestAChildIsFedFromALogWhoseReadsAreSlow`.
