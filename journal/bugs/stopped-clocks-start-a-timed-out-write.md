# A primary that was paused with both of its clocks starts a write that has timed out

Status: a limit that [no store survives](../../docs/guarantees.md#what-no-store-survives).

**Found by** a reading of [the fix for a stopped clock](stopped-clock-revives-timed-out-write.md), of which it is what is left, and then shown on real processes.

**How it shows.** The primary's machine is paused, and wakes with its monotonic and wall clocks behind. A write arrived during the pause, and its call has timed out with an unknown outcome. If the primary reads it before it hears any other node, it starts the write, against W4.
That happened in three runs of six in which the primary was deaf to its peers for a moment as it woke, and in none of eight in which it heard them at once.
It takes a primary that was not replaced meanwhile. A confirmation needs the peers, whose answers show the stop. So by reading, the write can land over a later one only if that was waiting in another socket.

**Cause.** A deadline is on the primary's clock, and only another clock can show that this has stopped.

**Tried.** The primary has the same state, clocks and messages as in a run with no pause, so it must hear another host before it starts a write. A prototype called `checkClock` before each batch of writes, in `submit`.
Three nodes of one shard and their client shared three cores, and each rate was taken twice for 3 s.

| Rule | Runs that showed the bug | Writes a second, one writer | 32 writers |
|---|---|---|---|
| As it is | 4 of 10 | 1,085 and 1,120 | 18,972 and 20,450 |
| A ping before each batch | 0 of 10 | 657 and 679 | 10,931 and 14,637 |

**This fix was not finished.** It only narrows the case, for 30 to 40% of the rate of writes, and the caller has been told that the outcome is unknown. The prototype also holds a connection's reads behind the ping, and waits without a limit where a cut-off primary must refuse after 2 s.
The wait belongs with the writes that the sync set holds for the time (`held.go`), where the simulator would check it. That has not been built, nor has any other test run against the prototype.

**What no rule at the primary can close.** There is a last message that it reads before it starts a write. Pause it just before that one, until the call has timed out, and delay all later messages. It wakes as in the run with no pause, and starts the write.
With the ping, that write had arrived in time, and a later one would need a ping of its own, which shows the stop. So by reading it could no longer land over a later write.

Use `IfVersion` where a late write matters, or put the wall clock right before the node runs again.

**Test.** `TestAStopOfBothOfThePrimarysClocksLengthensNoDeadline` is expected to fail, and shows it in some runs.
