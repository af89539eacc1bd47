# A feed was told TRIMMED while logs still held its position

Status: fixed.

The tester of the Go client rebuilt the seven followers of a group of ten from snapshots. A watch that resumed one write behind got
`ErrTrimmed`, although all three members could serve it.

A read's pass ends after four followers in a large group, and the router took the last refusal of the pass for the whole group's.

After a `TRIMMED`, the router now asks every other node of the group, and fails at once only when all lack the position. While some do not
answer it keeps asking. At the timeout it says `TRIMMED` only if every member has, and otherwise `UNAVAILABLE`. Waiting for a dead follower without
end was rejected, since no consumer could then start afresh.

A feed that really is trimmed opens a connection to each node of its group, and waits for its timeout if one is down.

`TestFeedFindsTheOnlyLogThatHoldsItsPosition` and `TestFeedIsTrimmedOnlyIfTheLogsSaySo` show it.
