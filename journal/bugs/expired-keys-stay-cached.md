# An expired key stayed cached until its delete was logged

Status: fixed.

The testers of connections and of the record found it. When 300,000 hashes expired together, clients were told 16 to 25 s late. In a shard that served reads and took no writes, they were never told.

A server learned of an expiry only from the logged delete, and took a fresh proof to mean that nothing had changed.

A feed's answer now also says how late the shard's deletes are. Before that reaches 5 s, the server invalidates all keys of the shard, and again about every 5 s. [The journal](../late-invalidations.md) has the options and the cost.

`TestNothingStaysCachedWhileTheDeletesOfExpiredKeysAreLate`, `TestSweptPassesReplacedDeadlinesAndStopsAtADueKey` and the scenario `busy-caches` show it.
