# Two nodes that have missed a restore confirm each other's old tags

Status: open.

**Found by** a reading of [the fix for a lone node](lone-node-gives-old-home-tags.md), of which it is what is left, and then shown on real processes.

**How it shows.** Two nodes were removed while they were down, or have old folders, and a restore has replaced the cluster's homes. They start while the control store is out of reach, and one asks the other first. It then gives the tags from before the restore until it hears the store.

**Why it stays.** If they reach nobody else, they see just what two nodes would that have missed nothing, and those are promised to restart and serve without the control store. Asking every node, and again later, would help where one that knows of the restore can be reached. That has not been tried.
Empty the folders of removed nodes before a restore.

**Test.** The end of `TestARemovedNodeGivesNoTagsFromBeforeARestore` is expected to fail.
