# A rebuild went on from a lone member whose disk had gone back

Status: fixed.

**Found by** reading the rebuild beside rule S9, and then shown on real processes.

**How it showed.** Two of three nodes confirmed writes. The power and the control store were lost, one member's volume was restored in place, and the other member was down.
`cascade recover --members-stopped` went on from the restored one, and dropped confirmed writes. It did say afterwards that writes might be lost.

**Cause.** The rebuild reasoned that a commit is on two disks, so that one may be silent. It lacked [the later rule](k1-disk-rollback.md) that one restarted disk is not enough.

**Fix.** If the last sync set that any node remembers has only one member that answers, and that one has restarted, the rebuild waits for the other or for `--accept-loss`.
It also no longer says "without loss" because a silent member has come back since. That member has then cut its tail, and cannot know whether it was confirmed.

**Cost.** The flag is needed in that case even if no disk was restored, as it is with a sound store. A volume that goes back to when the set had three members is [not covered](two-disks-go-back.md),
since the dropped member then agrees with it.

**Test.** `TestALoneRestartedMemberNeedsAnAcceptedLoss` and `TestNoLossIsReportedOnlyOnceEveryCopyAgrees`.
