# Answers from before a short pause shorten a key's life

Status: fixed.

**Found by** one new seed of the simulator's main mixture, 1535596096. It has not been tried on real processes.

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

**Fix.** The last rule of the table, in `doubtLimit`. It can only raise the time from which a life counts, to one that some clock has shown within 0.5 s of the vote. It ends no life and changes no message.

**Cost.** A clock that is under 0.5 s ahead lengthens lives by its lead, from when it is first heard until another host has answered, and while the other hosts' answers take longer than that lead.

**Tests.** `TestRepeatedPausesOfSeveralMachinesShortenNoLife` plays that seed. `TestW3AnAnswerFromBeforeAPauseShortensNoLife` has both ways as stories, and `TestAnswersFromBeforeAPauseRuleOutNoLaterOne` has the clocks alone.
`TestAClockThatIsALittleAheadIsRuledOutByTheNextAnswer` bounds the cost.
