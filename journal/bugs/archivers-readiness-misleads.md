# An archiver's readiness misled in three more ways

Status: fixed.

**Found by** the tester of backups. It showed the first two on real processes, and read the third.

| How it showed | Cause | Fix |
|---|---|---|
| After an outage of the bucket at its start, it stayed unready for an hour. | A search for lost files that failed waited for the next one. | It is repeated after 10 s. |
| It was ready although a last base had been cut to nothing. | It looked only at names. | After each start it reads the last bases, and replaces a damaged one. |
| It was ready without `archive.json` or `key.age`. | It read those only at its start. | It looks for them with the other files, and ends with an error. |

**Cost.** Each start downloads the last bases once. `ready` does not wait for that, since it can take hours. Damage inside a segment, or after that reading, is still found only by `restore --check`.

**Tests.** `TestAnArchiverSoonRepeatsASearchForLossesThatHasFailed`, `TestAfterALossAnArchiveNamesJustTheMomentsThatItHolds` and `TestAnArchiverEndsIfAFileIsLostThatItCannotReplace`.
