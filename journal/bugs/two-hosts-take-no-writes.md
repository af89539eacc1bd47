# Two hosts of four or more take no writes

Status: open.

This is the price of [never confirming on two disks](../never-two-disks.md). While only two of a shard's hosts answer with a copy, room and a working disk, writes wait without limit. Reads go on [unless the primary died with a write under way](inherited-write-stops-reads-on-two-hosts.md), and `status` says why.
Starting a third node ends the wait, and so does removing nodes until three hosts are left.

The two cannot tell hosts that are destroyed from hosts that are slow to return. Going on keeps the 10 s in the first case, and gives up the third disk for nothing in the second.

`TestP5HoldsWhenOnlyTwoOfFiveHostsAreLeft` is expected to fail on the writes, and `TestTwoHostsServeEveryKey` on those reads. `TestTwoHostsOfFourTakeWritesOnlyOnceADeadNodeIsRemoved` checks the operator's way on real processes.
