# One shared connection falls behind across regions

Status: open.

Measurements for the manual showed it at 20 unrelated writes a second, in the default order.

Each change of shard waits for a commit, which takes 62 ms or more with a far secondary. Shards fail over one by one, so of two writes in flight either may survive alone.
[The order of a pipeline](../pipeline-order.md) lists the designs that were weighed. Those that keep the order need recovery across shards.

`CS.ORDER SHARD`, a cluster client or more connections avoid it.

`TestUnrelatedWritesOfOneConnectionShareTheirWait` is expected to fail.
