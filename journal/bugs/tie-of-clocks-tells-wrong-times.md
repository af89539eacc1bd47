# While two clocks disagreed, `TIME` and `XPENDING` answered by the wrong one

Status: fixed.

A tester found it. Three hosts restarted, one stayed away, and a second came back an hour off. A script stored a `TIME` that was an hour wrong, and `XPENDING` showed no idle time for an entry that had waited 10 s.

With no agreed time before a tie, a node knows only the whole span between the two clocks. Commands took one end of it.

A command that shows or stores the time now says so, through `Runner.tellTime`. In a tie whose span is wider than the tolerance, such a write gets `OVERLOADED`, and such a read `STALE`. Lifetimes that are left still go by the earlier clock.
Choosing the other end would only have been wrong for the other direction.

In that state, streams take no entry with a new id and deliver none to a group, until a clock is put right or a third host returns. [A tie that follows an agreed time](tie-of-clocks-stops-streams.md) refuses none of this.

Test: `TestNoWriteTellsATimeThatATieLeavesUnknown`. The reads were checked only on real processes.
