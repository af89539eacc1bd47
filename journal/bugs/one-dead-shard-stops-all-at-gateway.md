# Behind a gateway, reads of a dead shard made calls to healthy shards fail

Status: fixed.

**Found by** the tester of clients.

**How it showed.** A client read a dead shard 5,000 times a second with a deadline of 100 ms. It never had over 515 calls open, but 159 of its 1,518 calls to a healthy shard got `OVERLOADED`.

**Cause.** A read told the gateway no deadline and could not be cancelled, so it kept its place for 6 s. Any one shard could take all of a client's places.

**Fix.** Every request carries its deadline to a gateway. One that ends sooner is withdrawn, as are all those of a connection that closes. A shard's reads, or its writes, get a place only while they hold fewer than are free. [Calls through gateways](../calls-through-gateways.md) has the options.

**Cost.** About 10 bytes more for each read to a gateway, and a table of each client's open calls there. The protocol has a new verb, `Withdraw`, which only a gateway that knows it is sent.

**Test.** `TestADeadShardTakesNoRoomFromOthers` and `TestARequestEndsWithItsCaller`.
