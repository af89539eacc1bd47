# A loss of power just after a snapshot left a control member on its old data

Status: fixed.

**Found by** the tester of histories, on a file system that dropped what had not been synced.

**How it showed.** A member installed a snapshot from the leader, and lost power within 0.2 s. It came back with its old keys under the snapshot's index. If it was then elected, the two sound members set their data aside, and the store had to be rebuilt.
A member that had just joined had no old keys, and exited at every start.

**Cause.** etcd renames the snapshot over its database, and does not sync the folder. When it closes the old database, that is stamped with the new index, durably. The loss of power undid the rename, and etcd skips a snapshot whose index its database has.

**Fix.** Before etcd starts, a member looks for the file of the snapshot from which its log goes on. If that is still there, it renames it over the database, and syncs the folder. That is safe even if the database has the snapshot already, since the log holds every later entry.
Syncing the folder after etcd's own rename would race with that close.

**Cost.** One more pass over the log at each start. An etcd of your own has the same fault, and only its own checks.

**Test.** `TestASnapshotOutlastsALossOfPowerThatUndoesItsRename`.
