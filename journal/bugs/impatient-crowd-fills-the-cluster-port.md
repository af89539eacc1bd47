# Cluster clients that give up can take all of a node's time

Status: open.

**Found by** trying [the fix for a gateway and a node's Redis port](../clients-that-give-up.md) on the third kind of port.

**How it shows.** 5,000 clients sent `SET`s to a follower's `--listen` port, gave up after 250 ms, and connected again. On one processor it answered none in time, against 10,000 a second for 500 clients.

**Cause.** Each client has left before it is accepted, as on the other ports before that fix.

**Why the fix stops here.** The other nodes and the Go clients connect to the same socket, and the kernel cannot tell them from the crowd. A short queue would keep out a secondary that reconnects. Pacing only the Redis clients behind that socket was tried, and gave 100 answers a second, since the accepting is the cost.

**What is left.** A node could name its Redis port to cluster clients, now that it [never redirects](../one-master.md). That port would have to keep their order by shard, and the errors that phpredis needs. Until then, give such clients a gateway.

**Test.** `TestTheClusterPortKeepsOutACrowdThatGivesUp`, which is expected to fail.
