# After slow replies, a write was repeated although its client had timed out

Status: fixed.

**Found by** the tester of [the fix for slow scripts](early-half-close-taken-for-timeout.md), which caused it.

**How it showed.** A client took 4 s to read 40 large values, and closed at 5 s, while the `SET` behind them was held up. That write then landed over a newer one, in 5 of 5 runs.

**Cause.** The node took the 4 s off the client's wait, although it had seen at their end that the client was still there.

**Fix.** A wait is excused only if a hang-up has come by its end, or may lie behind unread input. No key went back in 5 runs.

**Cost.** A script that closes its sending half over 2.5 s after its last command has its remaining writes refused, also if it is slow to read.

**Test.** `TestAWriteIsNotRepeatedForASlowReaderThatHasTimedOut`.
