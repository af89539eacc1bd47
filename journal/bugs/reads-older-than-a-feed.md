# A session's read could be older than a cursor or a message that it had been given

Status: fixed.

The tester of the Go client found two cases, each beside some thousand other reads a second, which go to the followers in turn.

- A read after `Session.Cursor` was older than the cursor in 11 of 19,981 tries, so an indexer missed the writes between the two. The cursor's positions were read outside the session.
- A `GET` at a gateway was older than a message that the gateway had given a Go client, in 13 of 2,306 tries. The router puts no feed in a session, and the gateway did not either.

The same mistake was in `CS.CHANGES`, whose empty page returns a position that the server's session did not take.

`Cursor` now puts its positions in the session. For feeds there is one rule, `wire.Response.Shown`: an answer that has moved past the position that was asked for is in the session before the client has it.
One that has not moved only echoes the client, and counts for nothing. A gateway's read may now wait for a follower that is behind the one which serves its feeds.

`TestCluster/Straight/ACursorIsInItsSession`, `TestAGatewaysReadsShowWhatItsFeedsHaveShownAGoClient` and `TestACursorOfChangesIsInTheSession` show it.
