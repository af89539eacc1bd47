# GLIDE scatters a batch while its owner is away

Status: fixed. Shards have no owners any more: each server is [a cluster of one master](../one-master.md), and sends no `MOVED`. The rest of this page is about the owners.

**Found by** the tester of Redis clients.

**How it shows.** The cluster client of Valkey GLIDE 2.6.2 sent batches of ten `INCR`s of one key, which were not atomic. While the key's owner was stopped, they came back in orders such as 7, 8, 4, 5, with no error. Commands that the program does not wait for swap too. Three drains swapped none of 7,063.
On a Valkey Cluster, 6 of 7,196 batches swapped when three primaries were killed, and about 550 more failed. Its planned failovers swapped none.

**Cause.** While GLIDE has no connection to an owner, it sends each command of a batch to a random node. Any node runs a write, and a part of a batch has the same bytes as a whole one, with nothing to show its place.

**What was tried.** Each run had five nodes and five planned stops, and two clients, of which one also read.

| Option | Batches that swapped |
|---|---|
| As it is | 306 of 5,748 |
| [Send GLIDE away](../changes-of-owner.md#a-planned-stop) before a stop, as ioredis is | 292 of 10,115. It did not hang up in 2 s, so each stop also took that much longer. |
| A node that is not the owner answers GLIDE's writes with `MOVED`, as Valkey does | 263 of 5,477, and 34 failed. The commands that reach the new owner by chance still pass the others. |

An atomic batch goes to one node, and a gateway has no owners.

**Test.** `TestEachServerIsAClusterOfOneMaster`.
