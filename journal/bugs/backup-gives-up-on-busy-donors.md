# A backup gave up after 9 s of busy nodes

Status: fixed.

**Found by** reading the code.

**How it would show.** While other backups or exports keep every holder of a shard busy, the command fails, although it should wait out an overload for a minute.

**Cause.** It asked the holders thirty times, whatever they answered.

**Fix.** It goes on for a minute while any of them is only busy or behind.

**Cost.** None.

**Test.** `TestAShardWaitsForDonorsThatStayBusy`.
