# An upgrade of a two-region cluster condemned the control store

Status: ended. Programs of those releases can no longer run in a cluster, and the feature level has replaced the rules about them.

**Found by** the tester of backups and upgrades.

**How it showed.** After `cascade one-region allow` and any later change of the layout, the first upgraded node said that the store had forgotten a layout. Every shard then stopped at its next swap.

**Cause.** A node of `99a3844` saves the layout without the fields that it does not know. After its upgrade it took that difference for a store that had gone back.

**Fix.** `placement.Later` lists those fields, and a test fails if a new one is not listed. A difference in them alone accuses nobody, and the node takes the stored layout.

**Cost.** A store that goes back past only a `one-region` order, and then gives the same version to the opposite order, is not noticed. The nodes follow its order.

**Test.** `TestUpgradeFromEachReleaseFailsNoRequest`.
