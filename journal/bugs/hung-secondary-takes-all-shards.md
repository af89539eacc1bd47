# A secondary whose disk hung took over thousands of shards

Status: fixed, but that failover still has no margin on slow machines.

**Found by** the tester of recorded histories, on real processes.

**How it showed.** With 4,096 idle shards on one sync set in three regions, the near secondary's disk hung and the primary was killed. Writes resumed after 10.1 to 11.5 s, with nine processes on four cores of a busy machine.

**Cause.** The followers can witness a takeover, so it needs no fsync of the proposer's own. The hung secondary had the head start, took every shard, and then had to hand each over. That made three swaps of every shard.

**Fix.** In a large cohort, a secondary that has not saved its own intent waits a second longer before it asks the followers. The other one then wins, which makes two swaps. The same runs took 8.8 and 10.0 s.

**What is left.** The winner still waits 2 s for the hung member's word, and then times its hang afresh.

**Cost.** Up to a second more, if both secondaries' disks hang.

**Test.** `TestASecondaryWhoseDiskHangsLeavesALargeCohortToTheOther`.
