# Opening the control store sooner

**Problem.** After [the last changes](timeline-of-a-restart.md), the sync set on 24 machines was whole about 6 s after a loss of all power, and 99% of requests were in time from 13 to 16 s.
Clients keep sending meanwhile, so each second of that wait also adds to the backlog.

## The critical path

Five control members and 18 nodes ran with TLS in six network namespaces, with the round trips of `deploy/regions.json` between them. A scratch build logged each call to the store, and etcd logged its election.
The times are seconds from the restart, in one run of each build.

| Step | Before | After | Needs |
|---|---|---|---|
| A majority has checked in | 0.7 | 0.5 | Three trips, for a new connection and one call |
| Raft's streams are open | 1.25 | 0.8 | Three trips, and one to tell of debts |
| A leader is elected | 2.0 | 0.9 | One trip |
| It has recorded the restart | 2.2 | 1.1 | Two trips |
| The node has its configs, witnesses and watermarks | 3.1 | 1.55 | A majority past its threshold, a roll call and a read |
| The takeover is stored | 4.5 | 2.3 | The inquiry and the canvass, a claim, and a swap |
| The other members are back | 4.8 | 2.6 | Their logs, a claim, and a swap |

No wait that safety needs was changed.

| Waste | Change |
|---|---|
| The check-in closed its port, and waited about 0.35 s for others' handshakes to end. etcd then dialled anew, and each stream's call about debts dialled once more. | [One port and one client](../internal/cluster/control/peerport.go) serve both. A stream that comes early waits for etcd. |
| Raft's timers let any member stand, 0.2 to 1.2 s after its streams had opened, and first for a pre-vote. Votes split, and a far member often won. | Members show their logs at the check-in, and [the highest stands at once](../internal/cluster/control/firstelection.go). |
| Whichever member answered first after the election was preferred for 10 s. One node then paid 480 ms for each call, where its nearest member took 150. | A call from before the first answer counts against no member. |
| A failed roll call was repeated after a second, so the first swap made its own. | It is repeated after 150 ms. |
| A swap that was ready just before the last witnesses had answered waited for a read of the vouches, which could not help it. | It leaves as soon as those answers allow. |
| If the store's port was open and it had no leader, a node waited up to 1.2 s for it before its replay. | A node whose machine has just started waits only while it opens its storage. |
| A member decoded its whole log ten times before it served, five of them with all the old files. It then decoded up to 5,000 entries once more. | It takes four passes, keeps no old file that a snapshot covers, and saves a snapshot every 1,000 entries. |
| A busy store answered in 300 to 700 ms, so most calls went to two or three members, and swaps were repeated. | After a slow answer, the next call has twice as long to itself. |

**Why standing at once is safe.** The member does what its timer could have done at any moment, after its check-in, and its messages pass the same gate of debts. It skips the pre-vote, which guards only against needless elections.
It stands only for the term after the one in its folder, and Raft drops the order if it has heard of a later one. So it cannot depose a leader that was elected meanwhile. The ranks are hints, and an earlier release ignores them.
I had believed that etcd has no call for this. `Process` takes the message by which a leader hands over, and does not ask who sent it.

## Figures

Cells give the seconds until the sync set was whole, with 18 nodes and no load, on seven processors.

| Build | Runs |
|---|---|
| f1b2a065 | 4.8, 3.0, 4.8, 3.7, 4.1 |
| With the first three changes | 2.6, 2.5, 2.4, 2.5, 2.6 |
| With the first six, and a longer log in the store | 2.7, 2.6, 2.9, 2.9, 2.8 |

From the election to the takeover, the first three took the median from 2.1 to 1.4 s, and the next two to 1.2. The rise in the last row is the log, whose passes took 0.25 s more by then, which is how they were found.
The sixth change cannot show here, since these nodes start before the store listens. The builds then ran in turn, twice each.

| The control members start | f1b2a065 | With all changes |
|---|---|---|
| Together | 4.0, 3.1 | 2.8, 2.1 |
| One of the central ones 0.6 s late | 3.5, 3.6 | 2.5, 2.6 |
| One by one, over 1.2 s | 5.9, 5.0 | 4.2, 4.2 |
| Only three, one of them in Asia | 6.0, 5.8 | 4.5, 5.2 |

**On 24 machines,** with the first six changes and the full load, the sync set was whole after 3.7, 3.6 and 4.0 s. 99% of reads and writes were in time from 12.6, 11.1 and 11.2 s.
The primary's machine was 76% busy in calm, which is less than in the earlier runs, so that part of the gain is overstated.

**Many groups.** 96 nodes held 1,392 shards in 16 groups, on five processors, and the five control members shared two. That gives each group about as much of the store's time as 47 have with a core for each member, but a member's start takes over twice as long.
The nodes were started first, and the store's log grew from run to run. 47 groups were not run.

| Build, in the order of the runs | A leader is elected | The last sync set is whole |
|---|---|---|
| All changes | 3.6 | 8.8 |
| f1b2a065 | 5.9 | 10.3 |
| All changes | 3.4 | 8.8 |
| f1b2a065 | 4.6 | 9.6 |
| All changes | 2.3 | 7.3 |

So the gain there is in the start. From the election on it is none: 5.0 to 5.5 s, against 4.4 and 5.0. The last change took the copies of registrations from 54 and 58 to 2 and 8, and the writes of configs from 98 and 80 to 65 and 64, with no clear gain in time.
The store's profile is flat in that phase, and these nodes were short of processors too.
After a cut of the leader's region, the last change of a sync set came at 5.9, 4.8, 4.3, 5.1 and 3.6 s, and with f1b2a065 at 3.1, 4.2, 3.0 and 5.2. The leaders were in different regions.
Where both lost us-east, that is 5.9, 4.8 and 4.3 against 5.2, so nothing was gained there.

## The prices

- A member whose disk is full stops within 1,000 changes, and no longer 5,000. After a restart of all members, one that had been away needs the leader's database sooner too.
- A leader is often elected before its stream to the farthest member is open. etcd then posts its messages one by one, and that member serves late: after 2 to 4 s, and once after 6.3. The nodes near it use others meanwhile.
- A rebooted node whose `--control` names another cluster may log that, and no longer exit, as when that store is down.

## What is left

| Option | Result |
|---|---|
| etcd's `ForceSnapshot`, whenever the disk has room | It sets a flag with no lock, and is meant only for the goroutine that applies. Dropped. |
| Open the port for nodes before the check-in | A rebooted node takes that port for the sign that a member has checked in. Not built. |
| Apply a node's log beside its recovery | Not built. On the 24 machines, half of the nodes had started after 1.4 to 1.6 s, and the store served after 2.2. On one machine the processors were full throughout, so there was nothing to overlap. |
| Flush the state more often | Not built. It would cost every calm second, on machines that are short of time. |
| One swap in place of two | Not built. It is now worth 0.4 to 0.5 s, and half of the swaps of a fleet. |
| Name a node's runs beside its takeover | Not built. If the power failed while it was adding a joiner, three more calls come before its config takes effect, which took 1.5 s in a busy store. |

The last few percent of reads now come last. On the 24 machines they were late or failed for 5 s after the rest. One host, with three of the 60 followers, was then so starved that clients waited up to 1.5 s for a turn. Clients in a crowd seldom dial, so they would stay with such a node, but that is not traced.
