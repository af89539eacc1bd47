# Two hosts that were paused together shortened lives

Status: fixed.

**How it showed.** A shard had two hosts left. Both were paused for 3 s, and only the primary's wall clock was put right. A key that was then set ended 3 s early.

**Cause.** The primary saw just what it would if its own clock had been set 3 s ahead. A tie went to the clock nearer the last agreed time, which was the one that had stayed behind.

| Option | Verdict |
|---|---|
| Count from the later clock | One that is a year ahead would add a year to lives. |
| Hold the write until a third host answers | The held writes of other keys would wait behind it. |
| Refuse it with `UNAVAILABLE` | A client takes that for a shard's outage. It searches for another way, and retries one write for all that wait. |
| Refuse it with `OVERLOADED`, as a put on a full disk is | Chosen. The client gives up after two more tries, and its other writes go on. |

**Fix.** While a primary's vote has only two clocks, and they are over 0.5 s apart, it refuses each write that starts a lifetime. The reason says so, and `cascade status` names the clock. A repeat of a write that is in the log still gets its outcome.
A deadline that the caller gives as a time of day counts from no clock, and is taken.

**Cost.** With one wrong clock and no third host in reach, such writes used to succeed, and now fail until the clock is put right or a host returns. That takes a cluster of three hosts with one down, or a cut that leaves two.

**Test.** `TestW3TwoHostsThatArePausedTogetherShortenNoLife`, `TestW3TwoClocksThatDisagreeStartNoLife`, and `TestTwoClocksThatDisagreeStartNoLife` on real processes. Three older stories expected a lifetime to be set during a tie. They now expect the refusal, and hold the lifetime to the true time once the tie has ended. The refusal alone let two of them pass without the rule on doubt that they were written for, so they also check the primary's time of day.

A tie also [refuses the use of some keys](tied-clocks-show-expired-keys.md).
