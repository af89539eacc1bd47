# A failover misses its 10 s when every control member has a slow disk

Status: open.

A tester delayed every fsync of three members by 1.5 s. A failover took 11 to 27 s, and a second one over 40 s.

A swap was given up after 1.2 s, before any answer could come, and each repeat gave the disks more to do. A node now sends the repeat as before, but listens to each swap for 7 s. A roll call no longer waits for
the lock on etcd's file, and a restart's record and a vouch wait longer after a timeout. The first failover then took 7.7 to 7.9 s in five runs. A second one, 12 s later, took 12 to 27 s.

What is left is that etcd applies nothing during the two fsyncs of its own file, and a member refuses a swap unless it has caught up with the leader within 1.2 s. A longer limit would widen the time
between that check and the swap, on which S10 relies, so it stays.

`TestASwapOutwaitsSlowDisks` shows the part that is fixed. `TestASwapWaitsBehindAnotherWriteToSlowDisks` shows the rest, and is expected to fail.
