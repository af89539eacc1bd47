# Healthy followers can run out of proof during a slow failover

Status: open.

**Found by** a sweep of `TestRandom`, in 2 of 5,746 new seeds.

**How it shows.** One lasting fault leaves followers that it does not touch without a proof for over 5 s, so they refuse reads. No answer is wrong.

**Cause.** In one seed, the region of two members goes deaf in a group of four. The third member is still asking the other secondary after 4 s, probably since earlier cuts had given that link slack. In the other, the primary can only ping, and is replaced after 2.7 s. The followers of its region then stay with it for over 2 s more, although another region has offered to feed them.

**What is left.** No fix was tried. Nineteen stories with a deaf region and earlier cuts did not show the first case.

**Test.** `TestOneFaultLeavesNoOtherCopyWithoutAProof` replays both seeds, and is expected to fail.
