# A woken primary showed an expired key if another host's clock was behind

Status: fixed.

**Found by** the tester of [an earlier fix](woken-primary-shows-expired-key.md), which caused it.

**How it showed.** One secondary's wall clock was 5 s behind, and the primary was paused for 0.45 s. In 13 of 55 tries, a plain read then showed a key 350 ms after its deadline.

**Cause.** Until the next vote, a woken node went by the last clock that another host had told, in place of its own. So one slow clock decided.

**Fix.** It goes by the later of the two. If its own wall clock has stopped as well, two clocks are wrong at once, which is beyond the promise.

**Cost.** None.

**Test.** `TestOneSlowClockShowsAWokenNodeNoExpiredKey`.
