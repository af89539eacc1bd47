# An early write of a cluster pipeline landed last

Status: fixed.

The tester of Redis clients set one key to 1, 2, and so on to 200 through go-redis while a follower restarted. Every write got `OK`, and the key ended at 1.

A stand-in answered `MOVED` to the first writes, changed its mind about the owner, and ran the rest. The client then resent the first ones.

Now [ownership is only a hint](../redis-cluster.md#ownership-is-a-hint), and only a lone read is redirected. A client with an old map that only writes keeps using a node that may have to forward.

`TestOnlyALoneReadIsRedirected` shows it.
