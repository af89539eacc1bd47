# A pause that was too short to be found showed keys past their deadline

Status: fixed.

**How it showed.** The README admitted that one paused machine could show a key for 0.1 s too long, and a test of the read path showed it. A story then showed that writes had the same fault: after a pause of 90 ms, an increment went on from a counter that had ended.

**Cause.** A stop under 0.1 s cannot be told from a slow answer, so it voids no votes. If the wall clock stopped too, the vote stays behind until most hosts have answered again. The read and the write each waited for one new answer, and then went by the vote.

**Fix.** Neither needs to find the stop, since that answer has the other host's wall clock.

- A read treats a key as due if the newest answer says so, as long as that clock is within 0.5 s of the vote. The primary still decides, so a clock that is ahead costs only a wait.
- A write that looks at a key whose deadline only one clock has shown waits for the other member's answer too. After such a gain, any two hosts that are ahead of the vote end a life.

A wrong guess: we first thought that both members' answers would move the vote. The followers' old answers still outvoted them.

**Cost.** If a neighbour's clock is ahead, reads of a key wait for the delete from that much earlier, which is at most 0.5 s. A write that meets a key in that span waits for a round trip to the far member. While a primary's clocks differ by over 2 ms, a held write looks its keys up once more.

**Test.** `TestAShortPauseShowsNoExpiredKey` and `TestW1AKeyThatCameDueInAShortPauseIsAbsent`. The fault file cannot stop a clock for so short a time.
