# A member of an outside etcd stays unusable after a cut heals

Status: open.

A test of cuts found that a failover which needs such a member waits about as long again as the cut lasted: 22 s after a cut of 30 s. Embedded members outside Linux do the same.

etcd 3.7 never applies its read timeout to the streams between its members, so they wait for TCP's next retransmission. An embedded member on Linux [ends those sockets itself](../stalled-control-streams.md).
In an outside etcd they belong to another process, and no call of its API closes them, so the fix belongs in etcd. Restarting that member ends the wait. For other systems, nothing was built.

`TestAMemberOfAnOutsideEtcdIsOfUseSoonAfterACut` shows it, and is expected to fail.
