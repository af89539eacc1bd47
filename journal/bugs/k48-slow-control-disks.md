# A failover misses its 10 s when every control member has a slow disk

Status: open.

A tester delayed every fsync of three members by 1.5 s. A failover took 11 to 27 s, and a second one over 40 s.

A swap was given up after 1.2 s, before any answer could come, and each repeat gave the disks more to do. A node now sends the repeat as before, but listens to each swap, and to the read before it, for 7 s. A roll call no longer waits for
the lock on etcd's file, and a restart's record and a vouch wait longer after a timeout.

A member also refused a swap unless it had caught up with the leader within 1.2 s. It now waits for up to 7 s. S10 needs the members' answers to be fresh, so it then calls the roll again, and requires the same leader and term.

What is left is that etcd neither applies nor reads anything during the two fsyncs of its database, and sends no heartbeat during that of its log. These are three failovers, 12 s apart, in each of three clusters on busy processors.

| Build | Failovers within 10 s | Median |
|---|---|---|
| Without the longer waits for a read and for catching up | 2 of 9 | 26 s |
| With them | 1 of 9 | 24 s |
| With them, and the database saved every 30 s, and not every 0.1 s | 4 of 9 | 10 s |

The last does not keep the bound either, and was dropped. A member that is killed would leave a database without the last 30 s of changes to the members, and a move to new addresses reads them there.
No rule can help for every speed of disk, since a swap must be on most members' disks before it counts.

`TestASwapOutwaitsSlowDisks` and `TestASwapWaitsBehindAnotherWriteToSlowDisks` show the parts that are fixed. `TestAFailoverOutlastsSlowDisksOnEveryMember` shows the rest, and is expected to fail.
