# A rebuild dropped the writes of a node that an earlier release kept no record of

Status: ended. Programs of those releases can no longer run in a cluster, and the feature level has replaced the rules about them.

**Found by** reading [the fix that brought rosters](k6-unseen-holder.md), and then shown on real processes.

**How it showed.** On `99a3844`, a primary confirmed writes with a new node while both secondaries were down. The store and the primary's disk were lost, and the new node was down.
`cascade recover` dropped those writes with no flag, and said "without loss".

**Cause.** One lost disk is harmless only if the others know of every node that it may have gone on with. They learn that from rosters, which an earlier release neither sends nor saves.

**Fix.** A node's registration says that it is upgraded, and the planner sets `Upgraded` in the layout while all say so. Any node that joined after such a layout is in a roster.
If the rebuild's layout lacks the mark, one silent node or lost disk needs `--accept-loss`, unless the running members show that no other config has taken effect.
The planner does not set the mark during a rebuild, which asks about the time before it.

`recover` also no longer says "without loss" if every member has restarted, because of [the case that is left](holder-that-no-roster-names.md).

Asking the answering nodes for their release would not do. They may have been upgraded since, and the old one may be the node that has lost its disk.
A mark for each node would have made a new layout at every step of an upgrade.

**Cost.** One more layout at the end of an upgrade. Until then such a rebuild needs the flag and starts a new generation, although usually nothing is lost.
That includes `0d1d515` and `bf39e06`, which save rosters but do not say so.

**Test.** `TestNoLossIsReportedOnlyOnceEveryCopyAgrees`.
