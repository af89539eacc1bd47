# A lone restarted member waits for an operator

Status: open.

This is the price of [closing a loss](k1-disk-rollback.md). If two members are destroyed and the third restarts, writes no longer resume within 10 s. `status` says why, and
`cascade recover` goes on with nothing lost. It needs both of its flags, since it cannot tell a restored disk either. So does starting the other two with empty folders. A survivor that did not restart waits for nobody.

An intact disk and a restored one cannot be told apart there. In one run the members lose power at some moment, and two are destroyed. In another they are cut from everyone at that moment, confirm a write and stop,
and one is restored to that moment while the intact two are slow to start. That member, the followers and the store are the same in both. So if it goes on in the first, it breaks P1 in the second.
Only a write that first [waits for a node outside the sync set](../witnesses.md#one-disk-is-not-enough) would make them differ, and healthy members would then stop without their followers.

A member that [stopped in order](shutdown-leaves-a-lone-member.md) can prove that its disk is whole, and waits for nobody. One that was killed or lost power cannot.
Nor can one whose control store has restarted since, as after a shutdown of everything, because the store and that disk may have gone back together.

A second reader checked this argument. It holds after a loss of power. It does not cover a member that was killed on a machine that kept running, which is the case in `lone-survivor`. A note of its last acknowledgement in the kernel's shared memory would outlive the process and not go back with the volume, and so tell the runs apart. That was not built. Release `7647529` went on in this case, so the wait gives up a promise that was kept.

The scenario `lone-survivor` shows it, and so does every story that is told by `tellOfLoneMember`. Each of those stories must pass with an operator. `lone-recover` and
`TestRecoverLetsALoneRestartedMemberGoOn` check the operator's way on real processes.
