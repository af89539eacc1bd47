# A secondary whose disk hung took over thousands of shards

Status: fixed. On very busy machines, [any failover of thousands of shards is slow](many-shards-never-serve.md).

**Found by** the tester of recorded histories, on real processes.

**How it showed.** With 4,096 idle shards on one sync set in three regions, the near secondary's disk hung and the primary was killed. Writes resumed after 10.1 to 11.5 s, with nine processes on four cores of a busy machine.

**Cause.** The followers can witness a takeover, so it needs no fsync of the proposer's own. The hung secondary had the head start, took every shard, and then had to hand each over. That made three swaps of every shard.

**Fix.** In a large cohort, a secondary that has not saved its own intent waits a second longer before it asks the followers. The other one then wins, which makes two swaps. The same runs took 8.8 and 10.0 s.

That left no margin, and a later run took 11.6 s. Its logs showed three more causes.

| Cause | Fix |
|---|---|
| The hung one's extra second ended while the other was still at work, so it took 1,631 shards after all. | It leaves the other the rest of the cohort, for as long as that one is taking it. The other no longer waits for it, since in one run each then waited for the other. |
| The successor timed a hung predecessor afresh, if the set needed that one's region. | It looks for a replacement once that member has owed the first entry for 300 ms. With 16 shards, the eviction came 2.9 s after the kill, against 4.7 s. |
| Each shard timed the same disk's hang for itself, from its own takeover. | One shard's verdict holds for the others, until that disk syncs something. |

Five runs then took 7.3 to 7.7 s, against 9.9, 11.2 and 11.3 s without these. Nearly 3 s of that pass before the first takeover, mostly in the wait for the hung member to witness it.

**Cost.** Up to a second more, if both secondaries' disks hang.

**Tests.** `TestASecondaryWhoseDiskHangsLeavesALargeCohortToTheOther`, `TestASuccessorDoesNotTimeItsPredecessorsHangAgain` and `TestAHangIsTimedOnceForAllShards`.
