# A primary on the smaller side of a split drops both secondaries

Status: fixed.

**Found by** the tester of sync sets.

**How it showed.** Five nodes were split into a slightly busy primary with one follower, and the other three. All still reached the control store. The sync set shrank to the two that could not commit, and the shard stayed down, even after those two were killed.

**The cause.** The primary swapped one secondary for the follower. The other secondary then had nobody to ask, and such a member gives a busy primary 5 s if it is new to it. It counted as new from each config, so the swap began that wait. After 3 s the primary dropped it too, so that two members could end rounds.
The same race was lost by a member that really was new, or that gave a swamped primary its grace.

**The fix.** A member is new from when it joined, or from when the primary changed. And a primary keeps a silent member for 6 s, which outlasts those waits, if one of the two was busy and three hosts are silent, since those could commit without it (`mayYetTakeOver` in `syncset/third.go`).
To keep every silent member that long was rejected, since reads would then stop whenever two of four hosts fail.

**The tests.** `TestP5TheLargerSideOfASplitTakesTheShard` and `TestS12ABusyPrimaryServesReadsWhenThreeHostsAreSilent` in `internal/lab/sim`. The first half of the fix alone failed the story of swamped members under 28 seeds of 100.

**What it cost.** If a member is busy, and three or more hosts fall silent and leave only two, rounds go on after about 7 s and not 3. Reads are then refused for about 2 s. From the primary, that case cannot be told from a split.
