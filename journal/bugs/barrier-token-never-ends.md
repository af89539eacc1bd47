# One token without positions made every user's reads wait for the primary

Status: fixed.

**Found by** the tester of clients.

**How it showed.** Thirty users shared four connections to a gateway 150 ms from the primary, and each request resumed a token and took a new one. One token was made during a stall of 2 s, and so listed no positions.
A minute later every request took 250 ms, against 1 ms before. One forged position did the same.

**Cause.** Such a token is a barrier, which begins anew wherever it is resumed. A session behind one gave another as its token, and a pooled connection passed it to the next users.

**Fix.** `CS.TOKEN` reads the token's shards behind the barrier, and gives their positions in its place. The Go client does the same on up to 128 shards. On more it gives a [barrier with a name](token-stalls-new-program.md), which ends by itself.
Names alone would not do. A token of under 64 shards has no room for one that earlier releases can read, and two names on one pooled connection give way to a third, without end.

**Cost.** For 5 s after a barrier is resumed, a token takes a read of its shards, and waits up to a second for one that is down. `CS.TOKEN` with no key on over 256 shards still gives a barrier, which no longer reaches the tokens that name keys.

**Tests.** `TestATokenWithoutPositionsIsNotHandedOn`, `TestThePositionsThatReplaceABarrierAreReadBehindIt` and `TestASessionDoesNotHandOnABarrier`.
