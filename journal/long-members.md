# Long members

Sidekiq and Celery keep whole jobs and results as members of sorted sets, so [the limit of 1 KiB lost them](bugs/members-of-1-kib-lose-jobs.md). From feature level 6 it is 64 KiB, for the names of fields too.

| Design | Verdict |
|---|---|
| Name an element by a prefix and a digest, and keep the member in its value | Stored keys stay short. But members of equal score would lose their order beyond the prefix, which ranks and ranges by name need. A feed could not name a removed member either. Not built. |
| **Keep the stored form, and let its keys grow** | No reader has a second form. Pebble takes such keys, even where they share over 65,535 bytes. A sorted set stores and logs each member twice. |

## What had assumed a short member

| Where | What would have happened | Now |
|---|---|---|
| The cuts that `Reclaim` makes between files | A cut is a key followed by 4 KiB of zeros, which could have been another member, and removed it. | The zeros are longer than any key. |
| A snapshot's cursor | It is a stored key, in a frame of 8 KiB. A fetch could not have resumed. | That frame has room for a member. |
| A sorted set's floor and ceiling | Each change would have logged up to 128 KiB of head. | They are cut to what a member of 1 KiB needs. |
| Visits | A request could have done 64 times its work. | A name costs a visit for each KiB, and a deleted row counts once for each 4 KiB. What was allowed before costs the same. |
| The shortcut of `ZCOUNT` | It has a fixed allowance, and took a walk that had used that up for a finished one. With the new charges its count was wrong. | It is then given up. |
| Intersections | A run held 4,096 members. | It also ends at 4 MiB. |
| An import's check of fields' lifetimes, and a live copy's removals | They sent 1,000 or 500 names at a time. | They go by bytes too. |
| Callers of level 5 | They take such an entry for a malformed frame, and ask again for ever. | The page is refused, with the advice to upgrade. |

The first try refused only small pages, since a node sends a large one in another way. A run with the archiver of f1b2a065 showed that. A snapshot gets no such refusal: that release's backup stops with "malformed snapshot", and is left unfinished.

## Measured

Three nodes and one redis-py client shared three cores of a busy machine. The client added 3,000 random members to a sorted set, one at a time. It then took each as Sidekiq does, with `ZRANGEBYSCORE … LIMIT 0 1` and `ZREM`. These are means of single runs, in ms.

| Bytes | Add, before | Add | Take, before | Take, without a floor | Take |
|---|---|---|---|---|---|
| 100 | 2.0 | 2.0 | 2.4 | 2.8 | 2.0 |
| 1,000 | 1.7 | 1.9 | 4.7 | 4.9 | 4.0 |
| 10,000 | Refused | 2.5 | | 20 | 2.5 |
| 65,536 | Refused | 4.5 | | 27 | 8.7 |

Only a trim used to give a set a floor, so each of those reads passed all the deleted members before it. The removal of a long member now sets one too. The last column was measured while the machine was less busy. No node passed 300 MiB.
