# One malformed read killed every node of a shard

Status: fixed.

The reviewer found it, and the tester of tokens showed it with a read-only token. One `wire.Get` with the query `cs.xpin streams 0 0` killed five nodes of five, since the router took it to each copy in turn.

`pinIDs` used its ids before it looked at their error. Senders and receivers check a command's shape in different ways, and nothing recovered a panic outside a script.

`pinIDs` now returns the error first. `Runner.Query` and `Scratch.Evaluate` recover a panic, drop their memory, and fail only that query or write. The failure names its op, so writes that shared the entry are tried again without it.
The node logs the stack, and `cascade status` warns until it restarts.

| Option | Verdict |
|---|---|
| Recover around each connection or step | A step may have changed the protocol's state by then. Not built. |
| Recover in the state's reads too | They unlock without `defer`, so a shard could stay locked, and a hung node is worse than a dead one. Such a panic [still ends the node](panic-in-a-read-ends-the-node.md). |
| **Recover where nothing has had an effect yet** | Chosen. Without an `OnBug` nothing is recovered, so tests and the simulator still see every panic. |

It costs one deferred call for each query, write and lookup.

Tests: `TestPinningMoreIDsThanKeysIsRefused`, `TestAPanicFailsOnlyItsQuery` and `TestAPanicFailsOnlyItsWriteAndNamesItsOp`. `TestNoRequestPanicsHoweverItIsBent` and `FuzzEncodedRequests` bend every command past the senders' checks, and find the old panic in under a second.
