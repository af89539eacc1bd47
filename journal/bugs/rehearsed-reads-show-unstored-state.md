# Reads among writes showed a state that was never stored

Status: fixed.

The tester of Redis clients worked 215 ms from the primary. `PEXPIRETIME` between two pipelined `SET`s gave a deadline 109 ms before the stored one. In
a `MULTI`, `GET` gave 6 after an `INCR` that gave 1, because the key's deadline had passed on the way.

The node works out such reads ahead, and did so by its own time. The version checks covered the rows, and nothing covered the time.

The write now carries [a window of times](wrong-clock-expire-gt-deletes-key.md), and its result has the time that the primary used. The node works the replies
out again with that. A deadline that passes on the way costs a second round trip.

`TestOnlyThePrimaryJudgesTime` shows it.
