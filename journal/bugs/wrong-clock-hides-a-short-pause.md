# A wrong clock hid a short pause, which then shortened a life

Status: fixed.

**Found by** a sweep of `TestRandom` on new seeds.

**How it showed.** One secondary's wall clock was over an hour behind. The primary's machine was paused for 16 ms, and the next key's life began that much too early. It could have been up to half a second.

**Cause.** Such a write is held until a member answers. The wrong one answered first, and only a clock that agreed with the vote could show a pause. It and the other's old answer then outvoted the primary's own wall clock.

**Fix.** A wrong clock gains in a pause like any other, so its gain is added to the agreed time.

**Cost.** A wrong clock that is put forward in small steps can lengthen lives by up to half a second, as a right one could.

**Test.** `TestAWrongClockShowsAShortPauseToo` in `internal/walltime`.
