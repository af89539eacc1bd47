# Checks of earlier builds

These runs checked the promises on builds that have since been replaced. [A later entry](figures-of-features.md#checks-on-separate-machines) has the latest.

## On separate machines, under a crowd

This run **broke the 10 s of P5 in 9 of 19 faults.** It was of a build after `7647529` whose changes to forwarders, links and flushes were not kept. It lasted 21 minutes on 24 machines of two cores in six regions. It had 63 nodes, 86 shards,
five control members, TLS, real delay and 0.1% packet loss. Every other check held on 2,260,845 operations, and none of the 207 million answers that `cascade bench` checked was wrong.

For the first 10 minutes, 2,000 clients sent 4,200 writes/s and 315,000 reads/s, and the median machine used 86 to 89% of its processors.
For the last 10, a few clients sent the same writes and 20,000 reads/s. The table gives the longest write gap in any shard, for each time that a fault was caused.

| Fault | Under the crowd | Under the lighter load |
|---|---|---|
| Every server and control member lost power | **35.2 s** | **14.8 s, 15.0 s** |
| A whole sync set lost power | **20.2 s** | **12.8 s** |
| Two members lost their disks, and the third lost power | | **11.7 s** |
| A region with members could send, and heard nothing for 18 s | **30.3 s** | 4.9 s, 6.7 s |
| A region with members heard, and could not send for 15 s | **16.6 s** | |
| The two regions that held the members were cut from each other for 15 s | **17.8 s** | |
| A region with members was cut off for 15 s | | 4.6 s |
| A primary's machine was destroyed, and later replaced by an empty one | 10.0 s | |
| A primary's machine paused, while a secondary's disk hung and a control member lost power | 9.3 s | |
| A region of followers lost power | 6.6 s | |
| A primary's machine lost power | 3.2 s | |
| A primary's disk hung | 2.5 s | |
| A primary's wall clock stepped ahead by 2 hours, or back by 30 minutes | Under 1.5 s, 2.4 s | |

A gap includes the 1 to 4 s until the processes were started again. Most of a recorder's writes give up after 1.5 s, so a gap also covers time in which writes were slower than that.
`cascade bench` waits longer, and its longest gaps were 24.9 s and 12.0 s. Of its reads, 92% and 96% were answered within a second.

In one more run under the crowd, the cluster did not recover from a full power loss until the load ended, after 47 s.
[The fifth run](real-machines.md#the-fifth-run) has the commands, and what is known of the causes.

## On separate machines, under a light load

This run is of `01cf9ad`. 63 nodes and 86 shards ran on 18 machines in six regions, with five control members, TLS, real delay and 0.1% packet loss. The load was
4,200 writes/s and 20,000 reads/s, beside three recorders. In 30 minutes and 45 faults, **every check held** on 3,766,238 operations, at the
default limits. It was run once. [The journal](real-machines.md#the-fourth-run) has the commands.

| Fault | Times | Longest write gap |
|---|---|---|
| Every server and control member lost power | 3 | 9.6 s |
| A whole sync set lost power | 1 | 9.2 s |
| Two members lost their disks, and the third lost power | 1 | 8.6 s |
| A region with primaries could send, and heard nothing for 20 s | 6 | 6.4 s |
| The same, in a region whose only member was a secondary | 2 | 2.3 s |
| A region heard and could not send | 1 | 4.9 s |
| A region was cut off, or two from each other | 6 | 4.4 s |
| One machine lost power or its disk, was cut off, paused or stopped, or had a capped disk | 21 | 2.4 s |
| A region of followers lost power; a follower's clock stepped by 2 hours or 30 minutes, and back | 2; 2 | Under 1.5 s |

**When every member restarts, the 10 s have no margin.** The gaps include the time until the processes were started, which was 1 to 2 s, and 3 to 4 s for the
whole sync set. A machine that takes longer to come back adds that time. A node scans its log before it serves, so a slower disk adds time too. Here a node ended with
about 380 MB of state and 250 MB of log. `cascade bench`, whose machine was short of CPU, measured one gap of 10.1 s.

`bench` checked another 45.5 million answers, and none was wrong. 0.5% of its reads failed, each with an error:

| Failed reads | Sent |
|---|---|
| 97% | Between a power loss of every machine and the recovery |
| 1% | While a sync set had lost every member |
| 2% | During other faults, mostly by clients of a region that was deaf or rebuilding. Copies in other regions were fresh. |

No promise says that a read is answered. P4 requires the refusals in the first two rows, once no copy has a proof younger than 5 s.
A build that skips the log's fsync [fails](real-machines.md#does-the-test-see-a-missing-fsync) after a power loss.

## On one machine

A checker that shares no code with `cascade verify` replayed a record of Go and Redis clients' requests at `d56b082`. It had six runs of about two minutes, with 5 to 9 nodes, a light load and no TLS.
Its 93 episodes of faults included kills, pauses, cuts, lost packets, losses of power that drop unsynced data, moves and rebuilds of the control store.
None of 138,100 confirmed writes was lost, and none of 163,369 reads was wrong. It did not cover Redis Cluster clients or backups.

The slowest failover for a client is one in which the old primary and every follower are cut off from the secondaries. It looks like a stop of the members, from which clients [keep away for 4.5 s](../internal/net/route/doc.go).
With regions 140 to 220 ms apart and a timeout of 1 s, it took up to 10.4 s at `0417255`. With [the present client](bugs/k35-followers-cut-from-secondaries.md) it takes about 7 s.

## In the simulator

These ran on new seeds at `5c6f595`, with `-sim.for 15m` on one core each, and `TestRandom` twice. None failed. Another sweep had one seed in which [healthy followers refused reads](bugs/stuck-lane-outlasts-a-proof.md).

| Test | Seeds |
|---|---|
| `TestRandom` | 8,008 |
| `TestReshaping` | 1,425 |
| `TestForgetting` | 3,683 |
| `TestRollingBack` | 3,933 |
| `TestRenewing` | 2,048 |

A failover among swamped members takes one wait of up to 5 s, and about ten of their steps. With steps of up to 0.3 s, the stories require it within 7.5 s. With steps of seconds it [misses the 10 s](bugs/k37-overloaded-members.md).
