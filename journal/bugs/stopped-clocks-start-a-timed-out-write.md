# A primary that was paused with both of its clocks starts a write that has timed out

Status: open.

**Found by** a reading of [the fix for a stopped clock](stopped-clock-revives-timed-out-write.md), of which it is what is left, and then shown on real processes.

**How it shows.** The primary's machine is paused, and wakes with its monotonic and wall clocks behind. A write arrived during the pause, and its call has timed out with an unknown outcome. If the primary reads it before it hears any other node, it starts the write, against W4.
That happened in three runs of six in which the primary was deaf to its peers for a moment as it woke, and in none of eight in which it heard them at once.
It takes a primary that was not replaced meanwhile. A confirmation needs the peers, whose answers show the stop. So by reading, the write can land over a later one only if that was waiting in another socket.

**Cause.** A deadline is on the primary's clock, and only another clock can show that this has stopped.

**No fix has been tried.** The primary has the same state, clocks and messages as in a run with no pause, so it would have to hear another host before it starts each write. That adds a round trip to every write, and a pause just after it would still go unseen.
Use `IfVersion` where a late write matters, or put the wall clock right before the node runs again.

**Test.** `TestAStopOfBothOfThePrimarysClocksLengthensNoDeadline` is expected to fail, and shows it in some runs.
