# Saved logs outlasted `--erase-within` without a word

Status: fixed.

**Found by** a review of the manual.

**How it showed.** A copy that had merely missed a rebuild of the control store left its log in `overwritten/` for good, deleted values included. `cascade status` named neither such an `uncompared-` file nor an `abandoned-` one.

**Cause.** Purges knew only the log and the state.

**Fix.** An `uncompared-` file now goes in the second purge after it was written, as the log would have. `status` warns of any other file that is older than the setting. [Those stay](replaced-writes-outlast-erasure.md).

**Cost.** If a rebuild has dropped writes unnoticed, that record of them lasts from a third to two thirds of the setting, which is 56 hours or more by default.

**Tests.** `TestTheLogOfAnUncomparedCopyIsErasedInTime` and `TestWritesThatNoCopyHasAreKeptAndReported`.
