# Nodes took ever longer to notice a hung member of an outside etcd

Status: fixed.

The tester of libraries ran a cluster on a stock etcd for 22 minutes, and then froze a member. A drain took five minutes.

Nodes pinged connections that had no stream. A stock etcd hangs up on that, and gRPC doubles its interval for good each time.

Each connection now holds a stream of gRPC's health service open, and pings only while it has one. Pinging only the connections in use would have hidden a frozen spare until a failover needed it.
It costs each member one idle stream for each node.

`TestAStockEtcdThatHangsIsNoticedAsSoonAfterAnIdleHour` shows it.
