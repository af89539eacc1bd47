# A `READONLY` pool over several nodes goes backwards, and a resent `INCR` counts twice

Status: open.

The manual admits both. What a node can know is now covered: a cluster client's reads are linearizable, a token covers its connection's promise, and nothing starts for a connection that is known to be gone.

The rest cannot be known. A node that gets a `READONLY` read sees the same whether or not the client has just read something newer elsewhere. To be safe in both cases it must ask the primary,
which is what a plain read does and what `READONLY` declines. So that half has a fix, at the price of every quick Redis read. Likewise a resent `INCR` is the same bytes on a new connection as a second `INCR`, which must count.

Plain reads, `AFTER` or a token avoid the first, and `CS.INCRBY` with an `ID` the second.

`TestAReadOnlyPoolOverTwoNodesDoesNotGoBackwards` and `TestAResentIncrementCountsOnce` are expected to fail.
