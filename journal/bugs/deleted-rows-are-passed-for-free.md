# Walks passed deleted rows for free, which hung every member

Status: fixed.

The tester of limits found it twice. 900 small `LREM`s just behind one that removed 90,000 values hung three members in turn, and stopped every shard for 34 s.
A script that looped over its own 25,000 deletes ran for a minute after it had been given up, and meanwhile no long write succeeded on its primary.

A command paid only for the members that a walk showed it. Each `LREM` passed 90,000 pending deletes in 30 ms, within the node's step, and paid ten visits. A cancelled write noticed that only when it looked up stored data.

A `shard.Walk` now has `Passed`, which each layer calls for the rows that it hides: a write's own effects, the pending entries, the tables and the files. Commands read only through `chargedSource`, so none can leave it out.
16 rows count as a visit. A cancelled write stops within 4,096 visits. A listing of a flushed database no longer reads the files, which had taken 1.6 s for 3 million keys.

| Whose deletes | In a step or a first try | With the whole budget |
|---|---|---|
| A write's own, and any that a read passes | It becomes long | `TOOLARGE`, after 6.4 million rows in a write, and 64 million in a read |
| Those of pending entries | It becomes long | After 400,000 the worker starts over, since they are soon applied |
| Those in the state | It becomes long | It goes on until it is given up |

Taking all of them from the write's own visits was not built. A small write would then be `TOOLARGE` or not by the timing of a commit or a compaction, and an `LREM` of 99,000 values would fail in its own last walk.

A write was first allowed 1.6 million. A tester then found that the usual loop which takes a sorted set's first member and removes it was `TOOLARGE` from 1,800 rounds on, where it used to time out at about 4,000.
Such a loop now [skips those deletes](a-script-cannot-drain-a-sorted-set.md), and `TestAScriptMayDrainThousandsOfMembersOneByOne` has 5,000 rounds. Deletes between live members are still passed, so the allowance is also four times as large.
The price is that an endless loop holds a worker four times as long, which on full machines can be the whole 3 s that a write may be held.

It costs one call for each hidden row. A write behind over 16,000 such rows now takes a worker. The longest gap in the first case fell from 34 s to 0.1 s, and the script now ends with `TOOLARGE`.

Tests: `TestASmallWriteBehindALargeRemovalIsNotShort`, `TestAScriptIsChargedForPassingItsOwnDeletes`, `TestACancelledScriptStopsAlthoughItLooksNothingUp`, `TestAWalkTellsOfTheDeletedRowsThatItPassesAndCanBeStopped` and `TestListingAFlushedDatabaseReadsNoneOfItsStoredRows`.
`TestEveryCommandIsChargedForTheRowsThatItMeets` runs the whole table on huge collections, behind pending and applied deletes, and among expiring keys.
