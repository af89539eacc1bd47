# A node that has missed a restore, and reaches no other, gives the old tags

Status: open.

**Found by** a reading of [the fix for old tags](old-home-tags.md), of which it is what is left, and then shown on real processes.

**How it shows.** A node is removed while it is down, and a restore then replaces the cluster's homes. The node starts again, and reaches neither the control store nor a node that knows of the restore. `CS.TAG` gives the tag from before the restore, and a program that keeps it misses that user's rows.

**Cause.** The node checks its saved homes with whichever node answers, and that can be itself.

**Why it stays.** Its folder is that of a node which has missed nothing, and that one is promised to restart and serve without the control store. Refusing tags until another node has answered would close the case of a lone node, but not that of two which have both missed the restore. It has not been tried.
Empty the folders of removed nodes before a restore.

**Test.** The end of `TestARemovedNodeGivesNoTagsFromBeforeARestore` is expected to fail.
