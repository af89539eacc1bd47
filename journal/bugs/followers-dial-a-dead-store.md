# Followers keep dialling a control store that is down

Status: open.

**Found by** the run at full size, and a reading of the code afterwards.

**How it showed.** While the store was down, nodes took 7% more processor time, and 562 reads failed. No link between the dials and those reads has been shown.

**Cause.** While a follower makes calls, it dials every member at least every 750 ms. [The open questions](../open-questions-at-full-size.md#dials-by-followers) have the details.

**Why it is open.** No fix has been tried. One must keep `VouchGrace` and `Unreached` true.

**Test.** `TestAFollowerDialsADeadStoreSeldom` is expected to fail.
