# A replaced archiver went on, and called itself ready

Status: fixed.

**Found by** the tester of backups.

**How it showed.** An archiver was paused for longer than the retention, and replaced. Once woken, it stored segments that no restore saw.

**Cause.** The only fence was that its next segment's name was taken, and the newer run had pruned that file.

**Fix.** Each run takes [a claim](../fencing-backups.md), and the newest is never deleted. A segment counts only if the claim holds before and after its upload.

**Cost.** Two listings of a folder with one file for each segment.

**Test.** `TestAReplacedArchiverEndsThoughItsNextSegmentWasPruned`.
