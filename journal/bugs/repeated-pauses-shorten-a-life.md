# Answers from before a short pause shorten a key's life

Status: fixed.

**Found by** one new seed of the simulator's main mixture, 1535596096. The tester of the first fix then showed it on real processes, where a life was 285 ms short.

**How it shows.** Three nodes are paused with their clocks stopped, six times in all within five seconds. The check says that a life counts from 904 ms ago, but it measures at the commit, which came 0.7 s late.
The life counted from 27 ms before the write was first sent, and about 0.2 s before the primary evaluated it. So the check is right, and the product is wrong.

**Cause.** A life counts from the furthest time that no two clocks rule out. The primary's wall clock was 6.5 s behind, and its monotonic clock then stopped for 234 ms. One member was not heard after that,
so its last answer, carried on by the clock that had stopped, was 234 ms behind. These two ruled out the other member's new answer, which was right and released the write.

Two guards usually catch such a pause, and both compare a host's answer with its own earlier ones. That member's monotonic clock showed no stop, since it had been paused for longer itself.
Its wall clock's gain was passed over, since it was over 0.5 s from the last agreed time, which an earlier pause had left behind.

The first guess, that it takes [machines that are paused together](two-machines-paused-together.md), was wrong. One pause of both of the primary's clocks is enough, if the member that answers first was slow to reach before it.
A life is short by at most the pause, which must be under 0.5 s, since a longer one makes a tie. It must be set before the other member answers again.

**Options.** A model of the vote alone had three to five hosts, one or two pauses of up to 225 ms, and answers that took up to 2 s. It has no comparison of monotonic clocks, so it overstates how often a life is short. The table counts runs, of 4,000 for each column.

| Rule | Short, own wall clock far wrong | Short, own wall clock stops too | Short, another clock far wrong | Over 20 ms long, another clock under 0.5 s wrong |
|---|---|---|---|---|
| As it was | 648 | 1,412 | 1 | 1,226 |
| A node whose own clock is outvoted believes the others | 0 | 1,412 | 1 | 1,226 |
| Only clocks that were read after a time was first shown rule it out | 27 | 71 | 1 | 1,797 |
| The same, and no earlier answer narrows those readings | 0 | 0 | 1 | 1,798 |

The one run that no rule changes has a wrong host, two hosts whose every answer was slow for over 5 s after the pause, and a life that is 107 ms short. It has been seen only in that model.

Holding the write for both members was not built. It would stop such writes whenever one member is silent and the other's clock is a few milliseconds ahead.

**A fix that was undone.** `91600936` built the last rule of the table. Its tester ran it on real processes, and found that it was incomplete and brought a new bug.

It did not hold once a member's clock had been a little ahead for minutes. The note of when a time was first shown was renewed only by a gain beyond the allowance for drift, which grows by 1 ms a second. A trial patch left that allowance out.

| Build | The member's lead | Held for | The life counts from |
|---|---|---|---|
| Before the fix | 0 and 40 ms | 10 s | -285 and -270 ms |
| The fix | 0 and 40 ms | 10 s | +1 and +41 ms |
| The fix | 0 | 330 s | +1 ms |
| The fix | 40, 40 and 15 ms | 330 s | -222, -202 and -234 ms |
| The trial patch | 40 ms | 330 s | +41 ms |

By reading, the trial patch still misses a lead that was larger earlier and has shrunk.

The new bug took no pause. With one clock a little ahead and jitter on the way to the other member, one slow answer undid that member's earlier quick ones. Lives then counted from the clock that was ahead, while `PTTL` counts from the median, which breaks TTL-4 and TTL-9.

| Build | Replies of `PTTL` above what was set |
|---|---|
| The fix, with a lead of 100 ms | 10 of 899 and 13 of 956, by up to 94 ms |
| The fix, with a lead of 40 ms | 19 of 1,126, by up to 35 ms |
| The trial patch | 22 of 929 |
| The fix, without the lead or without the jitter | None of 1,356 and 1,931 |
| Before the fix | None of 2,948 |
| The release `c8817e44` | None of 894 |

The fix was undone, because it made a promise weaker than in the release under a more ordinary fault than the one that it cured. The model's last column had shown that cost, and it was wrongly taken for harmless.

**Fix.** Undoing it was the wrong choice. A lease that ends early lets two holders act, and one that ends late only makes somebody wait. So the promise has changed: a life is never short, and may be up to 0.5 s long.
Two clocks now rule out only a time that is over 0.5 s past them. A pause that nobody notices is shorter than that, since a longer one makes a tie. The rule is one condition in `widen`, and needs no record of when a time was first shown, so a lead that lasts for minutes does not defeat it.

**Cost.** While one clock is ahead by up to 0.5 s, every new life is longer by that lead, and `PTTL` can exceed what was set by as much.

**Tests.** `TestRepeatedPausesOfSeveralMachinesShortenNoLife` plays that seed, and `TestW3AnAnswerFromBeforeAPauseShortensNoLife` has both ways as stories.
