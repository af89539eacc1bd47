# Containers that came to share one machine went on confirming writes

Status: fixed.

**Found by** the tester of the known bugs.

**How it showed.** Three containers began on three machines, and two were moved to the first. `status` warned, and a write was confirmed. It was lost with that one machine.

**Cause.** The planner joined no hosts that would leave a group with under three. That was meant to let an upgraded cluster go on, but it also applied to one that had three machines and lost them.

**Fix.** Once level 4 is needed, the nodes of one machine are always one host. A group that is wholly on one machine at the upgrade [holds that level back](../containers-and-hosts.md#clusters-that-already-run-on-too-few-machines). A group on two machines now shows to the planner as short of a host, so it is mended where the cluster has more.

**Cost.** [Writes stop](one-machine-takes-no-writes.md) while all of a group is on one machine. Virtual machines on one physical host still cannot be told apart, and need `--host`.

**Test.** `TestContainersThatComeToShareAMachineAreOneHost` and `TestGroupsOnTwoOfFourMachinesAreFormedAnew` in `internal/placement`, `TestAGroupOnOneMachineHoldsBackTheLevelThatWouldStopIt` in `internal/cluster/control`, and `TestContainersOnOneMachineAreOneHost` in `cmd/cascade`.
