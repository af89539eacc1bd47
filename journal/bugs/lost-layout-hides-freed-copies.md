# A node that had lost its layout freed copies, and claimed to have freed none

Status: fixed.

**Found by** a reading of the code, and then shown on real processes.

**How it showed.** A node was stopped, its file `layout` was damaged, and it was drained. At its next start it freed its copy, and still reported a folder that had never freed one.
`cascade recover` takes such a node's empty copy as proof that it acknowledged nothing, so it could have dropped writes without `--accept-loss`. The false claim was shown. The loss, which also takes a lost control store and an older layout, was not staged.

**Cause.** A node found what it might free by comparing its last layout with the next. One that starts without a layout has nothing to compare, and yet it opens every copy on its disk, and frees those that its first layout lacks.

**Fix.** At every start, before any copy is opened, the node records as surplus each stored shard that its layout lacks. With a sound layout those are on record already, so nothing is written. A new node stores nothing, and keeps its claim.

**Test.** `TestANodeThatLostItsLayoutAdmitsToWhatItFrees`.
