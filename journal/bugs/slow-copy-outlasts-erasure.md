# A slow copy between nodes kept deleted values past `--erase-within`

Status: fixed.

**Found by** a reading of the fix for slow exports.

**How it showed.** A node joined at `--rate 1MiB` and copied a shard of 70 MB, with `--erase-within 24s`. Two values were deleted as it began. After 33 s they were still in the donor's state and log, and in the receiver's staged file. With the fix they were gone after 16 s.

**Cause.** A snapshot keeps the donor's files and the log after it, and the receiver stages its rows. Only a client's snapshot had a greatest age.

**Fix.** In shares of the setting:

- After a sixth, both ends drop their pace.
- After a half, the donor closes the snapshot, even if nobody is reading. If the shard has not changed, it goes on from its present files. Otherwise the receiver discards what it has, and `status` says why.
- A shipment of whole files ends after a third, and the receiver then asks for rows. It purges at once if the files' deleted rows are two thirds old.
- A hold of the log lasts a sixteenth at most. The first try left the 15 s for which a move's sources hold their whole logs, and one still had the value after 24 s.

Ending every old snapshot would have been simpler, but a shard whose writes wait for a copy could then have waited for good.

**Cost.** A shard that takes writes [is not copied](written-shard-too-slow-to-copy.md) while that needs over half of the setting at full speed, which is 84 hours by default. A receiver of `c8817e44` keeps its pace, and does not turn to rows.

**Tests.** `TestASlowCopyKeepsNoDeletedRowAtEitherEnd`, `TestAQuietShardIsCopiedHoweverLongThatTakes`, `TestNoHoldOfTheLogOutlastsTheTimeForErasure`, `TestASlowSnapshotDropsItsPaceBeforeItsTimeIsUp` and `TestFilesThatWereSlowToComeArePurgedAtOnce`.
