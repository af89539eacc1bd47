# A long read of a collection held up its whole connection

Status: fixed.

A node answered a query in the line of its connection's requests, however long it took. A Go client has one connection to a node, and so has a gateway for all its clients.
So other reads and writes waited 150 ms for a `ZRANK` in a million members, and 4 s for an intersection of two such sets. After 4 s of silence the Go client took the node for dead,
and that intersection failed with `UNAVAILABLE`.

A query that outgrows a sparing arena now gets a goroutine, as a page of `SCAN` does. A connection runs one of them at a time, and together they leave one of the node's places for large answers free.
Waiting queries were also not charged for their arguments, which may have 4 MiB, and now are.

`TestALongQueryHoldsUpNoOtherRead` and `TestAWaitingQueryIsChargedForItsArguments` show both. [The check](../final-check-of-features.md) has the figures.
