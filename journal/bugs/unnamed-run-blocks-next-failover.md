# A primary that died just after a swap that had awaited the store stopped its shard

Status: fixed.

**Found by** the tester of the core's fixes, on real processes. [The fix for unheard wins](unheard-win-is-forgotten.md) had caused it.

**How it showed.** In a group of five, a secondary died while the control store was down. The store returned, the primary replaced that member, and died within 2 s. The two intact members then waited for good.

**Cause.** The primary might have seated a joiner before the restart, so its vouch named no run. Its swap settled that, but it looked again only every 2 s. A vouch with no run looks like that of a restored disk, so its successor waited for the silent nodes.

**Fix.** A node that could speak for no run names it right after each swap, before it acts on the result.
Ignoring such a vouch would not help, since two silent nodes of five are then enough to hide a swap.

**What is left.** By the code, a primary that dies between its swap and that call still leaves the shard waiting, as [a proposer that dies just before its swap](k22-proposer-dies-before-its-swap.md) does.

**Cost.** Two more calls to the store for each batch of swaps, only in that state.

**Test.** `TestAPrimaryMayDieJustAfterTheSwapThatAwaitedTheStore`. With the tester's script, writes returned after 0.8 s in three runs of three, and without the fix in neither of two.
