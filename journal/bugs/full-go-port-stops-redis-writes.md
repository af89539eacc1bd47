# Idle Go clients at a node's limit stopped other nodes' writes

Status: fixed.

The tester of Redis clients filled the primary's `--max-clients` with idle Go clients, and restarted a follower. No write through that follower succeeded, and after a failover
onto a full node none did at all.

A node's routers dialled as ordinary clients, and competed for the same places.

A router now says so in its greeting, and has places of its own if it has a server's rights. An older node's forwarder is known by its own flag, but its router for Redis
clients is not. A node may hold 4,096 more connections, or `--max-clients` more if that is larger.

`TestRoutersTakeNoPlaceFromClients` shows it.
