# A node that misses a restore gives the empty cluster's tags

Status: fixed.

A restore replaces the homes of the empty cluster, and waited only for the nodes that answered. One that was down then, and came back without the control store,
served the restored rows beside the old tags. So its users' data seemed to be gone, and their new writes went where nobody would look later.
A node also reported a layout before it had saved it, so a crash just then had the same effect.

**Fix.** A restore that changes a tag needs an answer from every node, and says so before it locks anything. The layout counts such restores, so that a resumed run knows it too.
A node saves new homes before it tells of them. A cluster without homes, or with the backup's, is restored as before with nodes down.

Withholding tags until a node has heard the store would put the store on the data path, and would not help a node that is only cut off.

**Limits.** A removed node, or one whose folder is put back to before the restore, still has the old homes until it reaches the store.
A gateway that is cut off for the whole restore gives them to its Go clients until its next poll is answered.

**Test.** `TestANodeThatMissesARestoreGivesNoOldTags`.
