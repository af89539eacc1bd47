# New machines stopped the writes of a group that was on one

Status: fixed.

**Found by** the tester of the fixes to placement, waves and upgrades.

**How it showed.** Three upgraded containers shared a machine, and held level 4 back. Two nodes on other machines were added, with 60 MB to copy at 16 Mbit/s. Writes stopped for 34.5 s of the copy's 37.

**Cause.** The empty nodes counted as machines of the group. So the planner made the three containers one host and raised the level, while that host had the only copies.

**Fix.** Newcomers count neither for joining hosts below level 4, nor for letting that level rise. Before the rise, the planner also asks which nodes serve, since a hurried one is no newcomer.

**Cost.** The containers stay separate hosts, with their warning, until the copy ends. If two new machines are hurried because a container is down, the hosts are still joined at once, and writes [wait for a copy](k41-only-empty-nodes.md).

**Test.** `TestContainersOnOneMachineStayApartUntilNewMachinesHaveCopies` and `TestAHurriedNewcomerIsNoSecondMachineUntilItServes` in `internal/placement`.
