# The `recover` of `3b92399` failed after a newer one had rebuilt the store

Status: fixed.

The tester of upgrades lost the control store under a held level, rebuilt it with the new command, and went back. The old `cascade recover` then ended with "the control store holds a value that Cascade did not write".

That release reads a compressed list behind the stamp of `origin/copies`. Later ones need only the stamp, and had stopped writing the list.

A rebuild now writes an empty list there, which costs 26 bytes. `c8817e44` and this release look only at the stamp.

`TestAReleaseStillRecoversAfterThisCommitHasRebuiltTheStore` runs the `status`, the `recover` and an order of both releases on a store that this one has rebuilt.
