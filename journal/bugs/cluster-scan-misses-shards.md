# A cluster client's SCAN missed shards in silence

Status: fixed before any release.

On the cluster port each node listed and counted only the shards that it owned, as a Redis Cluster node does. The client asks the owners in its map, and joins the answers.
But ownership is only a hint here. It changes when a node is silent for a second, and a client that sends no lone read never hears of a new owner. Such a client missed that owner's shards, or counted some twice.

| Option | Outcome |
|---|---|
| Refuse for a while after owners change | A map can be of any age. |
| Refuse unless the connection has asked for the present map | A client asks one node, on any connection, and scans them all. |
| One node lists everything, and the others nothing | The client may not know that one. |
| Every node lists everything | Redis allows repeats, but programs expect few. Each key would come once for each owner, and `DBSIZE` would be multiplied. |
| **Never answer with a part** | Chosen. The cluster port scans only one tag, at its owner, and refuses the rest. |

The price is that a cluster client needs a standalone connection to list all keys. It already has an address for one.

`TestScan/a_cluster_client_gets_every_key_or_an_error` shows it.
