# The gap of a lost file was dated from its discovery

Status: fixed.

**Found by** the tester of backups, on real processes.

**How it showed.** After the loss of a segment, the archive claimed moments that could not be restored, and `--check` failed until that base was pruned.

**Cause.** The archiver ended the log where it stood, and left the list of bases as it was. It also looked only at each shard's last base.

**Fix.** It looks at every base. One that is missing leaves the list, and one whose log has a hole ends with the segment before that.
A shard's last base stays listed until it has a successor. The first fix dropped it at once, and its tester showed that a restore then ended well with the rows from before an older gap.

**Test.** `TestAfterALossAnArchiveNamesJustTheMomentsThatItHolds` and `TestALostBaseLetsNoEarlierStretchPassForTheArchivesEnd`.
