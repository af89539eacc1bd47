# Failovers of thousands of shards

**Problem.** Shards that [rest](shards-that-rest.md) cost nothing, but each still fails over by itself. 16,384 took 11 to 14 s on a busy machine, and 1,024 did not get over the simulator's power loss on 0.15 cores.
A restart of all nodes with 16,384 had not been tried. It took 67 s and about five takeovers for each shard.

## Real nodes

Four nodes and a control member shared four vCPUs of a busy machine. The table has the seconds until every one of 16,384 shards had three members again. Each row includes those above it, and each figure is one run.
After the primary's death, a hundred shards that were being written came back in 0.2 to 0.6 s in every build, since a write wakes its shard ahead of the rest.

| Step | The primary is killed | All nodes are killed and started |
|---|---|---|
| Before | 7.4, 7.4 | Not run |
| Only changed intents are encoded again. A swap that wins reads nothing back. One shard asks the other secondary for all, and that one claims nothing while it defers. | 6.7 | Not run |
| One swap takes over and recruits, also within a region. Only the member that will propose asks the followers. | 4.8 | 67 |
| 2,048 shards recover at a time. A primary sends nothing to a member that has restarted. Its answers to pings stand for its reports. | Not run | 25, 26 |
| The record of seats no longer looks at every copy for each copy. Known configs are read again more slowly. | 5.7 | 17, 15 |

With 4,096 shards the restart took 3.2 s, against 5.2 before. With 1,024 it took 0.8 s in both builds, and the failover 0.23 s against 0.45.
Two costs had been quadratic: the intents were 23% of a failover's profile, and the seats 30% of a restart's. The profile is now flat, at about 0.8 ms for each shard in a failover, over all processes.

## The simulator

This is the slice's power loss on 0.15 cores, with 1,024 shards. Cells give the seconds to the takeover, and until 99% of copies serve for good. One shard needs about 9 s for the latter. A dash means not within the 22 to 30 s that were run.
All rows but the first ran without the checks after each step.

| Step | Seed 1 | Seed 2 | Seed 3 | Seed 4 |
|---|---|---|---|---|
| Before | 16.0; – | | | |
| Only one member asks the followers, for a fixed turn. Copies take turns to check a source, and one with no proof asks for no standby. | 14.6; about 22 | | | |
| The others wait for as long as that member shows signs of work. Late joiners get more time. | About 11; – | 12.9; – | 11.6; – | 14.7; – |
| Shards invite whom their cohort has invited | The same | 12.9; 20.9 | 11.6; 19.2 | 14.7; – |

So the target of 15% over one shard is still missed by far, and two seeds of four still split. 4,096 shards were not run, and the rules for 86 have hardly changed.
The members' machines are full throughout. A bill by kind of work showed that the claims and inquiries are no longer most of it:

- 20 to 50% of the old and the new primary's time went to attempts at writes, most of them refused. A forwarder retries once for each shard, and not once for each primary.
- 10 to 20% went to [the index of request ids](index-after-a-restart.md).
- Each stale follower on the same machine may take an eighth for its ticks.

One message for a cohort's inquiry would save about 2 s of the 20, so it was not built. [Fewer tries for each primary](tries-for-a-cohort.md) came first.

## What was wrong

**Putting off the followers took away a check.** A member with a whole disk waits 2 s for the others, and its followers used to answer meanwhile. Now it asked them only as it proposed. So a disk that had gone back together with its note took the shard, and was caught only afterwards.
No test had enough shards to meet these rules. A build in which two shards count as large showed it in 7 of 1,326 random runs, before the change was released. That is now `TestLargeCohorts`.
A whole disk no longer puts them off for a member that is away, and any member that has done so waits for all of them, or for 2 s.

**A fixed 2 s more for each turn** made a recovery behind a rolled-back member outlast 10 s. The extra time now follows how late the members' answers are.

## The default stays at 16

Six nodes took 4,000 writes and 20,000 reads a second on four vCPUs, in alternating runs. With 16 shards they used 1.22, 1.26 and 1.24 cores, and with 1,024 they used 1.43, 1.55 and 1.52.
A shard that is written a few times a second never rests, and has rounds and proofs of its own. Every new cluster would pay that fifth, and a large one on full machines could still fail to recover.
