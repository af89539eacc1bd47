# A home's sync set changed its region without end

Status: fixed.

**Found by** a long run of `TestHomesAreReachedAndKeptThroughAnyOrders`, in one of tens of thousands of cases.

**How it showed.** With `--local-sync`, three sync sets and a home whose region had two hosts in the group, the planner stored a new layout in every round. It was seen only in the model.

**Cause.** A sync set counted as the home's only while it had one of the home's shards. Evening out the sets left it with none, so it was seated in a region with three hosts. The next round made a set for the home again.

**Fix.** At level 4, a set stays in a region while any shard of its group has its home there.

**Cost.** Such a set's free shards stay with two members in the region, like the home's own.

**Test.** `TestAHomesSyncSetRestsWhileItHasOnlyFreeShards` in `internal/placement`.
