# An unfinished recording shows values that nobody wrote

Status: fixed. The fault was in `cascade verify`, and not in the cluster.

**How it showed.** Five recordings from separate machines were fetched while their recorders ran. They had 62 violations of `exact-reads`, one of `applied-once` and two of `linearizable`.

**Cause.** A recorder noted a write only when it ended. A file that was cut short had the reads of its open writes, and not those writes.
The reads showed 17 values that no recorded write had. A recorder draws its values in order, so their neighbours tell when each was drawn.

| Values | Drawn | Why the write was still open |
|---|---|---|
| 15 | In the last 2.8 s of their file | Eleven were on the keys of pipelines and transactions, and a pipeline is noted when all of it has ended. Two were of a batch on the tag whose counter was one too high. |
| 2 | 35 and 36 s before the end | In each of those two files, exactly one session has no later operation. Its last one ended within 0.03 s and 0.8 s before the value was drawn. That fits [a write that never settles](far-recorder-never-settles.md). |

The writes themselves are in no file, so this was inferred, and it was later repeated. A fault-free cluster of six nodes was recorded for 15 s, and the file was checked whole and cut at 20 places.

| Build of the cluster, recorder and checker | Whole file | Cuts that failed a check of safety |
|---|---|---|
| `e753d3db`, just before the fix | Passed | 11 of 20, with 174 violations of `exact-reads` and one of `linearizable` |
| After the fix | Passed | None of 20 |

So a cut alone gives those two symptoms from a sound history. No cut failed `applied-once`, so the cause of that one violation is still inferred.

**Fix.** A write is also noted before it is sent, and counts as unknown if the file ends first. That note lies before any read of the write, so it needs no flush.
`TestASampleKeepsToItsShardsAndTheirNodes` and `TestACrowdIsRecordedAndChecked` now cut their recordings at seven places, and the first was seen to fail without the fix. Earlier files still load.
