# One follower with a full disk blocked a rebuild

Status: fixed.

**Found by** the tester of recovery.

**How it showed.** The store was lost, and a member restarted. `recover` failed with any flags, and blamed the `--control` of a follower whose disk was full.

**Cause.** A node reports the floor only once it has saved it, and any copy without the floor stopped the rebuild.

**Fix.** Such a copy counts as one that cannot speak for its disk. It is passed over if it says why it cannot record the floor, is no member, and shows no later epoch or commit. It could then commit only with a sealed node, which adopts no further config. Otherwise the error names the disk, and says that stopping the node helps.

Treating it as silent would have let `--members-stopped` excuse a node that is known to run. The first try excused it only where a silent follower needs no flag. That failed seven runs of eight, since the secondaries had by then named it as a joiner.

**Cost.** Until that follower has room, `recover` cannot say "without loss".

**Test.** `TestAFollowerThatCannotSaveTheFloorBlocksOnlyIfItMatters`.
