# After a loss of power, a shard waits for every member

Status: open. [`--no-snapshot-restores`](../what-a-recovery-waits-for.md#without-restores) ends the wait.

This is the price of [hearing every member](../whole-disks.md). If all members lose power and one stays away, writes do not resume within 10 s. `status` says why, and `cascade recover` goes on in a new generation.
It needs both of its flags, since it cannot tell a restored disk either. Starting the missing member with an empty folder ends the wait too.

An intact disk and a restored one cannot be told apart there. In one run the members lose power at some moment, and one is destroyed. In another they are cut from everyone at that moment, confirm a write and stop,
and two are restored to that moment while the intact one is slow to start. Those two, the followers and the store are the same in both. So if they go on in the first, they break P1 in the second.

A member that was only killed has its note, and one that [stopped in order](shutdown-leaves-a-lone-member.md) has its record, so neither waits. For one release a killed member did wait, and the scenario `lone-survivor` failed.

Every story that is told by `tellOfLoneMember` shows the wait, and must pass if the notes outlast the crash. `lone-recover` and `TestRecoverLetsALoneMemberGoOnAtNewPositions` check the operator's way on real processes.
