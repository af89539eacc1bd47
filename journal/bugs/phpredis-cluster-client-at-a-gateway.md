# Through a gateway, the cluster client of phpredis takes an outage for absent keys

Status: open.

**Found by** a comparison of the manual with its earlier promises.

**How it shows.** In an outage, `RedisCluster` returns `false`, as for an absent key, and throws nothing.

**Cause.** That client [throws only for `CLUSTERDOWN`](phpredis-takes-errors-for-absent-keys.md). A node adds the prefix on its port for cluster clients. A gateway has one port for all clients, and phpredis gives no name.

**What is left to try.** A gateway could name a second port in its map of slots. Adding the prefix for every nameless client would change the errors that standalone programs test for.

**Test.** `TestAGatewaysPortShowsAnOutageToANamelessClusterClient`.
