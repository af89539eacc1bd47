# After a move to a new cluster, a user got another tag

Status: fixed. [Two nodes that have missed a restore](two-nodes-give-old-home-tags.md) took a later fix.

**Found by** the tester of the known issues.

**How it showed.** After an export and an import, `CS.TAG` gave another tag, so the user's rows seemed gone. So it did after a restore, on a removed node that started while the control store was down.

**Cause.** An export said nothing of homes. A node gave tags from its saved layout, and vouched for that to Go clients, without asking anyone.

**Fix.** An export has a line with the homes, and an import stops there unless the cluster has them. It cannot adopt them, since that needs the admin token. A file beside the export would miss pipes. The line has a `type`, so the manual's way back to older releases still holds. A node that has not heard the store since its start asks another node for its layout, once, and goes by that if it shows a restore.

**Cost.** Programs that read the export of a cluster with homes must pass over that line, and `c8817e44` refuses it. Such a node's first tag needs an answer from a node. If that one has missed the restore too, the tags were still the old ones. [A node that heard only itself](lone-node-gives-old-home-tags.md) was fixed later.

**Test.** `TestAnExportIsImportedOnlyUnderItsHomes` and `TestARemovedNodeGivesNoTagsFromBeforeARestore`.
