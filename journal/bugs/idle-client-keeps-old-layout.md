# After a shrink, an idle client never reached the shards that had moved

Status: fixed.

The tester of the Go client removed a group while a client was idle. Every later call for a moved key ran out of time.

Any open connection kept the client from fetching the layout from its seeds, but only the connection of the request's own group was ever asked.

When a connection fails, the router now asks any node that is answering, and its seeds if there is none. It costs one small question for each failed dial.

`TestALayoutComesOverAnyOpenConnection` shows it.
