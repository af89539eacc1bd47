# A stopped clock beside a wrong one shortens a key's life

Status: fixed.

**Found by** `TestRandom`, under the new seed 2459289252. A life was counted from 81 ms before its write, so the key would end that much early (W3).

**Cause.** The primary carries each host's last time of day forward by its own monotonic clock. That clock had stopped for 84 ms, and one host had been silent since before the stop, so its vote was 84 ms behind.
Another host's wall clock was 359 ms behind. The two outvoted the primary's own wall clock, which was right.

It takes faults of the clocks of two machines, and the silence of a third. By the rule, a life is short by the lesser of the stop and the wrong clock's error, and only if it is set in the 5 s for which the old vote counts.

**Fix.** For 5 s after any host's clock has gained on the monotonic one, a life already counted from the node's own wall clock, if that was later. The node's own clock now gives that hint too.
The price is that a wall clock which is set ahead by under 0.5 s lengthens the lives of the next 5 s by as much. Moving the old votes along would have given a clock that jumps two votes, and was not built.

**Tests.** `TestW3OutlastsAStoppedClockBesideAWrongOne` replays that seed. `TestAPauseThatOnlyItsOwnWallClockShowsShortensNoLife` has the same clocks alone.
