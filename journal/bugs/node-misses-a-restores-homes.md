# A node that misses a restore gives the empty cluster's tags

Status: fixed.

A restore replaces the homes of the empty cluster, and waited only for the nodes that answered. One that was down then, and came back without the control store,
served the restored rows beside the old tags. So its users' data seemed to be gone, and their new writes went where nobody would look later.
A node also reported a layout before it had saved it, so a crash just then had the same effect. And a gateway that was cut off confirmed the old homes to its Go clients.

**Fix.** A restore that changes a tag needs an answer from every node, and says so before it locks anything. The layout counts such restores, so that a resumed run knows it too.
A node saves new homes before it tells of them, and a gateway asks a node whenever a Go client checks them. A cluster without homes, or with the backup's, is restored as before with nodes down.

Withholding tags until a node has heard the store would put the store on the data path, and would not help a node that is only cut off.

**Limits.** A removed node, or one whose folder is put back to before the restore, still had the old homes until it reached the store. It [now asks another node](old-home-tags.md).

**Tests.** `TestANodeThatMissesARestoreGivesNoOldTags` and `TestAGatewayThatHearsNoNodeVouchesForNoHomes`.
