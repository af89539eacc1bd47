# The timeline of a restart of everything

**Problem.** On [24 machines](rig-runs.md), the sync set was whole 6.5 to 7.8 s after a restart of everything. The logs of three such restarts gave these steps.

| Seconds from the restart | Step |
|---|---|
| 1 to 2.5 | The nodes have opened their disks and replayed their logs. |
| 3.9 to 4.8 | The first control member serves. Once, two of the five needed 10 and 11 s. |
| 5.7 to 7.1 | The takeover is stored. |
| 6.5 to 7.8 | The second swap has brought the other two members back. |

No config changed after that, and few followers changed their parents. The primary's machine was 88% busy in calm, and full until about 18 s, with half of one of its two cores for the primary. So the later pauses look like the backlog of clients, and not like a step of the protocol.

## What traces showed

Five control members and the nodes ran in six network namespaces, between which a small program delayed each packet by the round trips of `deploy/regions.json`. A scratch build logged every call to the store.

| Wait | Change |
|---|---|
| Each control member recorded a restart of its own, and another for its promises. That made 4 to 14, and each made every node vouch again. | They [share one](debts-travel-with-raft.md). |
| A member shook no hands before its election, and compared itself with its leader in two trips. | Handshakes overlap the election, and the comparison takes one trip. |
| A member waited for an entry by which etcd publishes its address. An early change of leader loses that entry, and etcd repeats it after 7 s. | A restarted member serves once it has applied its restart. No test forces that loss. |
| Only with its config did a node dial the followers, read its request ids, and ask for the witnesses and the watermark. | Its saved seats tell it to do so during the election. |
| It asked the members, a beat later the followers, and canvassed those only once its swap was refused. | All are asked together if every member is known to have restarted. |
| A read of the store timed out just as the store opened. | The reads that a recovery waits for stay open for 7 s, unless the node is one of a fleet's followers. |
| A swap that took over 250 ms went to a second member, and then a third, and every member applied each copy. | A cohort's transaction goes on after 720 ms if its member has just answered, and the pauses double. |
| The watermarks of each 120 shards took a trip of their own. | Eight such transactions overlap. |
| The two members that lost read the witnesses and watermarks of a config that was about to be replaced. All three read the witnesses again on every beat. | Both wait for 2 s. |

## Figures

The real runs had 18 nodes, 86 shards and 300 writes a second, on five processors of a busy machine. Cells give the seconds from the restart to the first commit.

| Build | Runs | Median |
|---|---|---|
| Before | 4.8, 4.0, 4.5, 4.6, 4.4, 4.8 | 4.6 |
| With all changes but the last | 2.9, 4.0, 4.3, 2.7, 2.3, 2.5 | 2.8 |

The two slow runs had a late election. From the election to the commit, the median fell from 2.9 to 1.6 s. Only these changes were measured by themselves:

- The preparation and the joint questions take 63 simulated nodes from 1.4 s after the store's return to 0.7 to 0.95 s. The questions alone gave 1.1 to 1.2 s. That is `TestS9AGroupRecoversSoonAfterItsStore`.
- On 0.15 cores, with nodes that start no sooner than the store, they gain nothing: the set was whole after a mean of 10.4 s, against 10.5, under ten seeds. The handshakes then fill the members' machines.
- With eight groups, the later copies took the members' time in applying entries from 0.74 to 0.51 s, in one profile each. The last change took the large reads from 360 and 342 to 233 and 242.

## 47 groups

282 nodes held 4,096 shards on a quiet machine of 32 cores, without the last change. Each control member had one core. The nodes were started first, since their start fills that machine for 4 s, so times count from the start of the store.

| Fault | Seconds until the last sync set commits |
|---|---|
| Everything is killed and started | 9.1, 9.6, 7.2 |
| The region with the control leader is cut off | 6.8, 5.2, 6.1. In the first run, one more takeover came at 8.1 s. |

So the aim of 8 s was met after one restart of three. The store is the limit. It served about 2,000 reads of 87 keys and 94 swaps, its busiest member used 6.0 to 7.3 s of its core in the first 11 s, and a swap took 1 to 2.5 s.
A group's shards are not neighbours, so those reads cannot be ranges. What is left to try is one record for a cohort, one swap in place of two, and control members with more cores.

## Failovers of many shards

These runs repeat [the earlier ones](links-before-a-failover.md), with three failovers each. The three clusters shared the 32 cores at the same time. Cells give the median write gap in milliseconds.

| Shards | Run 1 | Run 2 | Run 3 | Times that of 86 |
|---|---|---|---|---|
| 86 | 369 | 290 | 273 | |
| 349 | 469 | 394 | 556 | 1.3, 1.4, 2.0 |
| 1,024 | 716 | 674 | 714 | 1.9, 2.3, 2.6 |

So 1,024 shards met their aim of three times in every run, and 349 missed theirs of 1.5 in one. In the first failover of run 1 with 349 shards, 413 writes failed, which was not traced. That run's processors waited twice as long for their host as the others' did.

## What was not built, or did not help

| Option | Result |
|---|---|
| One message for a cohort's inquiry and deposition, and one attachment | Not built. In a failover of 1,024 shards, a follower's profile is flat at about 0.1 ms for each shard, of which handling claims is a tenth. |
| One swap, which names the other members' new boots | Not built. It would save 0.3 to 0.8 s. But their logs are mostly shorter, and fetching the rest would hide a disk that has gone back. |
| A node takes its saved seats for a config | Not built. They lack the generation, and a hint needs no argument. |
| A promise draws a new debt | It gave one restart too, but each new debt holds Raft's streams for a trip. Two elections of three came a second later, which may have been chance. |
| Each report reviews its own shard at once | 16,384 shards recovered in 13.2 and 12.7 s, against 14.6 and 15.2, but the cohort split in the run that was read. |
| The list of jobs no longer searches | It was a tenth of that recovery's profile, and is kept. The time did not fall, since eight waves of 2,048 shards each wait for several beats. |
| The last leader stands for election first | [Built later](a-quick-restart.md). A split vote cost 1 to 2 s in about one restart of four. |
