# Followers that returned to their old folders vouched for a restored store

Status: fixed for runs that can reach each other's notes, which took [a second fix](other-note-place.md). [A return from other machines](followers-return-from-other-machines.md) is still open.

**Found by** the tester of the fix for [rebuilding members](rebuilding-member-blocks-failover.md), on real processes.

**How it showed.** In a group of five, the control store is saved, and both followers then run from folders at other paths. Two members die, and the third seats the followers and confirms a write.
It dies too, the store is restored, and the followers return to their first folders. The two old members started, and went on without the write.

**Cause.** Only the store's record of a node's last boot showed that it had run from another folder, and that had gone back. The first folder's note still proved that the folder had lost nothing.
That fix made it wider, since folders that were half rebuilt then counted too.

**Fix.** A node that starts voids the proof in the notes of its other folders on that machine. A return to one of them counts as a reboot, so the old members wait for the silent one.
No file has a new field, and a voided note still exposes a log that has gone back. The tester's script lost the write with intact and with half-rebuilt folders before the fix, and the shards waited in both runs after it.

| Other option | Why not |
|---|---|
| Count a half-rebuilt folder's earlier proof only for a member | Built. Two stories of ordinary restarts then stopped their shard, and intact folders are beyond that rule. |
| One note for each cluster and node, or remove the others | The first folder's noted mark would be lost, so a restore of that folder would go unnoticed. |

**Cost.** A node that is started once from a wrong folder, or from a copy of its own, cannot recover a shard alone at its next start from the right one. That was already so if both had one path.

**Tests.** `TestANoteProvesNothingAcrossAGap` fails without the fix, and the first half of `TestFollowersThatReturnFromOtherMachinesVouchForARestoredStore` shows that the shard then waits.
They replace a test of real processes that never showed the loss, because it dialled the restarted nodes before they listened.
