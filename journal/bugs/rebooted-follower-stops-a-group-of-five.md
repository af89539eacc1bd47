# A rebooted follower beside a dead member stops a group of five

Status: open. [`--no-snapshot-restores`](../what-a-recovery-waits-for.md#without-restores) ends the wait.

**Found by** the tester of the fixes to the core, on real processes, in four runs of four. Release `c8817e44` went on in two of two. It is a cost of [the fix for a loss](rollback-past-a-killed-member.md).

**How it shows.** A machine with a follower and one of three control members reboots, and a member dies 0.1 s after it has started. The store keeps its majority, and four of the five nodes run. The shard serves nothing until the dead member starts or is given up.
It did not wait if the follower was only killed, if the member died 3 s later, or with six nodes.

**Why it stays.** It is [the wait after a member's reboot](one-reboot-beside-a-dead-follower-stops-the-shard.md) with the parts exchanged. One member and one follower of five can witness a swap, and a follower that has had no proof since its reboot may have been restored with the store.
That page has the options that failed. None was tried again for this case.

**Test.** `TestARebootedFollowerBesideADeadMemberStopsNoGroupOfFive` is expected to fail.
