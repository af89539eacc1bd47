# A stopped clock beside a wrong one shortens a key's life

Status: open.

**Found by** `TestRandom`, under the new seed 2459289252. A life was counted from 81 ms before its write, so the key would end that much early (W3).

**Cause.** The primary carries each host's last time of day forward by its own monotonic clock. That clock had stopped for 84 ms, and one host had been silent since before the stop, so its vote was 84 ms behind.
Another host's wall clock was 359 ms behind. The two outvoted the primary's own wall clock, which was right.

It takes faults of the clocks of two machines, and the silence of a third. By the rule, a life is short by the lesser of the stop and the wrong clock's error, and only if it is set in the 5 s for which the old vote counts.

**Not built.** The primary could move the old votes along whenever its wall clock gains on its monotonic one. But a wall clock that jumps ahead looks the same, and would then have two votes.
Dropping those votes leaves a tie, which gives the longer life. That looks right, but was not tried.

**Test.** `TestW3OutlastsAStoppedClockBesideAWrongOne` replays that seed, and is expected to fail. The simulator's check does not excuse the case.
