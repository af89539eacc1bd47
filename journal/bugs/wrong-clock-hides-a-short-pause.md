# A wrong clock hid a short pause, which then shortened a life

Status: fixed.

**Found by** a sweep of `TestRandom` on new seeds.

**How it showed.** One secondary's wall clock was over an hour behind. The primary's machine was paused for 16 ms, and the next key's life began that much too early. It could have been up to half a second.

**Cause.** Such a write is held until a member answers. The wrong one answered first, and only a clock that agreed with the vote could show a pause. It and the other's old answer then outvoted the primary's own wall clock.

**Fix.** A wrong clock gains in a pause like any other, and lives then count from the primary's own wall clock, if that is a little ahead of the vote.
A first form added the wrong clock's gain to the agreed time. The sweep showed that this lengthened lives when that clock was put right, or its answers came unevenly.

A later sweep, of 1,925 seeds, showed the same with a clock that was only 0.53 s behind. After its gain it agreed with the vote, so it was taken for the measure of the pause. Any clock's gain now counts.

**Cost.** While two clocks are wrong, a life can be half a second longer.

**Test.** `TestAWrongClockShowsAShortPauseToo` in `internal/protocol/walltime`, and `TestAWrongClockThatGainsLengthensNoLife` for the other side. `TestW3AClockThatIsSlightlyBehindHidesNoShortPause` covers the later case.
