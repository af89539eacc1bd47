# A run with another place for its notes left the first folder's proof standing

Status: fixed for one user with one `/dev/shm`. [The other forms](followers-return-from-other-machines.md) are open.

**Found by** the tester of the core's fixes, on real processes. The last release loses the same write.

**How it showed.** It is [the loss through folders that were left](left-folders-vouch-for-a-restored-store.md), on one machine, when the runs from the other folders have another `RUNTIME_DIRECTORY`. A unit of systemd and a start by hand differ in that.

**Cause.** A start voided only the notes in its own place.

**Fix.** A run that has another place leaves a link to it in the user's place in `/dev/shm`. Every start voids the notes of the node's other folders in that place and in the linked ones, even if it can keep no note itself.
Voiding only ever takes a proof away, and notes keep their format. A start removes the links to places that are gone.

| Other option | Why not |
|---|---|
| Look in `/dev/shm` and in the shipped unit's place only | It misses every other unit. |
| A file in `/dev/shm` for each cluster and node that names its last folder | It would also cover a read-only place, and a first process that still exists. But it must outlast both folders, so nothing could ever remove it. |
| A place that all users share | Any user of the machine could then void proofs, or put them back. |

None of those was built.

**Cost.** A node with a `RUNTIME_DIRECTORY` now makes a folder and one link in `/dev/shm`, if it can.

**Tests.** `TestARunFromAnotherFolderVoidsANoteInAnotherPlace` and `TestARunThatKeepsNoNoteVoidsThoseOfOtherFolders` fail without the fix.
The tester's script lost the write before the fix, and the shard waited in three runs of three after it. No real unit of systemd was tried.
