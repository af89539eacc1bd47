# After a crash, followers took snapshots to gain a few entries

Status: fixed.

**Found by** a loss of power on 24 machines, after which two followers took 36 snapshots each, to gain 1 to 10 entries.

**Cause.** A follower's log waits in memory for up to a second, and a flush of its state did not wait for it. After a crash in that second the state was ahead, so the log began again at the state's point (T7).
The children had lost their last second too, and were declined as too old. They gave the members, which had those entries and were still starting, at most 3 s. A snapshot empties the log in turn, so the need passed down the tree.

**Fix.** Either part prevents that case alone.

- A flush syncs the log before it becomes durable, which costs one fsync. The flush writes the log itself. Waiting for the log's writer could deadlock, since that goroutine also runs steps, and a step can wait for a flush.
- A copy with data takes no snapshot until a member has said that its own log is too short. That also covers folders that an earlier release left, and a parent whose log is short for any other reason.

If no member answers, the copy waits with no limit, since no copy serves without a primary. The exception is a copy that cannot reach the members while its neighbour can. It would refuse reads for good, so it takes a snapshot once that neighbour has had fresh proofs for 3 s.

**Tests.** `TestTheLogIsDurableBeforeTheState`, `TestT5ACopyWithDataWaitsForMembersThatStartLate` and `TestT5ACopyThatCannotReachTheMembersTakesASnapshotFromOneThatCan`.
