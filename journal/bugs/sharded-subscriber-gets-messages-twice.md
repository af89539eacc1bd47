# A sharded subscriber of ioredis gets messages twice after a change of owner

Status: fixed. Shards have no owners any more: each server is [a cluster of one master](../one-master.md), and sends no `MOVED`. The rest of this page is about the owners.

**Found by** the tester of Redis clients. The last release has it too.

**How it shows.** An ioredis cluster client with `shardedSubscribers` listened to 32 channels while five nodes were drained and undrained in turn. Version 5.11.1 got 1,061 extra copies of 2,933 messages, and version 6.2.0 got 5,082 of 2,945. Restarts do it too, and it lasts until the former owner's connection closes.
node-redis and GLIDE got no message twice, nor did ioredis with `SUBSCRIBE`.

**Cause.** With each new map, ioredis subscribes at a channel's new owner, and does not unsubscribe at the former one. Redis ends that subscription itself. Here any node serves any channel, and a move must only delay messages, so it goes on.

**What was tried.** A node that no longer owns a channel sent `sunsubscribe`, as Redis does. No message came twice, but those between that and the new subscription were lost, with no disconnect to show it.
The two versions of ioredis missed 18 and 8 of about 1,550 messages, and node-redis 12. Without the change each missed 5 of about 3,000, probably as it closed its own connection to a node that had left the map. On a Valkey Cluster, ioredis missed 3 of 1,433 in three failovers.

**Why no server can do both.** The former owner cannot see whether its client has subscribed elsewhere, since nothing names a client on two connections. If it ends the subscription, a client that has not loses messages. If it goes on, one that has gets them twice.
A program can drop a second copy, but cannot make up for a lost one, so the subscription goes on.

**Test.** `TestEachServerIsAClusterOfOneMaster`.
