# Two sync sets of one home took turns for ever

Status: fixed.

**Symptom.** The planner's property test found a layout that never came to rest. It needed `--sync-sets` above one, uneven weights, and a home whose region was drained.

**Cause.** A group keeps the largest sync sets of each home's region, and empties the others. Shards whose own region had no node were left where they were, so they kept a surplus set alive.
Balancing gave that set free shards until it was the larger. It was then kept in place of the other, and so on.

**Fix.** Such shards join the kept sets, as free shards do, so no surplus set is left. `TestAHomeWithoutNodesKeepsNoSurplusSyncSet` covers it.
