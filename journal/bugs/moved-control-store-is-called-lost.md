# After the control store has moved, every node calls it lost

Status: open.

**Found by** the tester of operations.

**How it shows.** The store is moved with `members add` three times and then `members remove` three times, and no node restarts. Failovers work. But `status` says "cannot reach a majority of the control store", `CascadeControlStoreUnusable` becomes pending, and `cascade waves` refuses. That was so in three runs of three, and `members replace` did not cause it. Shrinking three members to one did.

**Cause.** `addListed` grows the pool to six endpoints. `dropUnlisted` drops only added ones, and `followMembers` has no free address to move the three given ones to. `Client.Unreached` takes three dead of six for a cut.

**A fix to try.** Leave an endpoint out of the count once its store has stopped listing it.

**Test.** `TestAStoreThatHasMovedIsNotCalledLost`, which is expected to fail. It starts a client with what such a move leaves it.
