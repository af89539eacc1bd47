# One shared connection falls behind across regions

Status: open.

Measurements for the manual showed it at 20 unrelated writes a second, in the default order.

Each change of shard waits for a commit, which takes 62 ms or more with a far secondary. Shards fail over one by one, so of two writes in flight either may survive alone.
[The order of a pipeline](../pipeline-order.md) lists the designs that were weighed. Those that keep the order need recovery across shards.

**Why no fix keeps the promises.** Let a connection write A and then B, in different shards, and let B become durable before A has. Then let the connection's node die, and A's members be cut off.
B's members see the same whether or not A had reached a disk. If they keep B and it had not, the pipeline has a hole. If they wait to learn, one shard's outage stops another's writes for over 10 s.
So they must drop B unless a second record says that A is safe, and B can be confirmed only once that record is durable. That record is a commit which starts after A's has ended, as now.
B could carry A with it, so that one commit decides both. But A's shard must then serve no linearizable read while it cannot reach B's, or someone who has seen B would miss A. Again one outage would stop another shard.

`CS.ORDER SHARD`, a cluster client or more connections avoid it.

`TestUnrelatedWritesOfOneConnectionShareTheirWait` is expected to fail.
