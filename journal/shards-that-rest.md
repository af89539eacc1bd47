# Shards that rest

**Problem.** Every copy had its own ticks, rounds and proofs. An idle primary of 4,096 shards took over half a core, and 16,384 shards hardly started. [One failover](one-failover.md) has the prices.

## Options

| Option | Why not, or what it costs |
|---|---|
| One log for each sync set | It changes the log's format, sessions and moves. Not built. |
| Move every timer and decision into the cohort | It rewrites most of the sync set and the tree, and each shard still needs the old path when it differs. Not built. |
| A list for each link, with a sequence number | Every change of parent sends the whole list. A sender whose memory goes back reuses numbers, and its list then vouches for the wrong positions. Not built. |
| **One list from the primary, with a digest, and one shard that stays awake** | A failover still does each shard's work. |

The sentry is an ordinary shard, so the rules that find faults stay as they were, and waking a copy falls back to code that is already tested. A list is true whoever passes it on, as a proof is.
Revisions only say what to send. The digest decides whether a mirror counts, so a lost frame needs no reasoning of its own.

The secondaries need not know what a round covers. A secondary would acknowledge any shard unless it has seen a later epoch, so it tells the epochs that have risen. One that has enlisted a joiner reports a later epoch than it has seen.

A reader loads the pointer to the shared date, then the date, and then the pointer again. A step publishes the copies that have woken before it raises that date.

## Figures

Four nodes and a control member shared three vCPUs of a machine whose load was about twice its processors. Processor time varied by a factor of two with that load, so compare only within a pair of rows.

| Shards | Build | Idle primary, ms/s | Idle follower | All traffic, idle | Start | Writes after the primary's death | Runs |
|---|---|---|---|---|---|---|---|
| 86 | Before | 15 to 18 | 10 to 13 | 215 kB/s, 395 packets/s | 0.7 s | 0.1 s | 4, alternating; traffic and start from 1 |
| 86 | After | 10 to 13 | 8 to 9 | 49 kB/s, 417 packets/s | 1.0 s | 0.1 s | Likewise |
| 4,096 | Before | 587 | 193 | 8,439 kB/s | 3.1 s | 4.3 s | 1 |
| 4,096 | After | 28 | 21 | 93 kB/s | 2.2 s | 2.8 s | 1 |
| 1 | After | 12 | 12 | 39 kB/s | 0.7 s | 0.05 s | 1 |
| 1,024 | After | 27 | 25 | 68 kB/s | 0.9 s | 1.0 s | 1 |
| 16,384 | After | 25 to 42 | 14 to 31 | 75 to 270 kB/s | 8.0 to 8.9 s | 11.3, 13.0 and 13.6 s | 3 |

There are no fewer packets, since shards already shared their frames. At 1,000 uneven writes/s on 86 shards, the bytes fell by 8%, and the primary's time by 0 to 21%.
In the profile of an idle primary of 16,384, most of what was left was the planner's question about every copy. That now comes less often.

The simulator's power loss on 0.15 cores, as seconds until 99% of copies serve for good:

| Shards | Seeds | Result |
|---|---|---|
| 1 | 20 new ones | Mean 8.9, from 7.3 to 11.1 |
| 86 | The same | 8.1 to 11.7 in 19, and about 22 in seed 207. Mean 10.3, which is 16% more. |
| 1,024 | 2 of them | Not within 30 s |

Resting does not change this measure, since every copy starts awake. With resting turned off, five of those seeds took within 0.9 s of the same time, and seed 207 was as slow. In that seed, 8% of the copies lag behind the rest, and the cause has not been found.
4,096 shards were not run. So `cascade control` keeps its default.

## The way to 16,384

Each row includes those above it, and is one run unless it says otherwise.

| Step | Start | Failover |
|---|---|---|
| Copies rest, and trouble wakes all at once | Over 30 s | Not reached |
| The index no longer searches its whole line for each shard, and the store is read by ranges | 6.9 s | Over 25 s |
| Wake 512 in a tick, or 64 once 3,072 are awake | 7.5 s | Over 25 s. The second successor ran ahead of the first, and the set split. |
| Wake 256, or 16 after a slow tick. The second successor waits while the first gets on. Own rounds are spread above 256 awake shards. Equal intents are encoded once. | 5.2 and 7.2 s | 9.0 and 14.7 s |

In the run of 14.7 s, a member that was briefly slower than the others kept thousands of copies awake. A sentry now wakes them only when it acts.

With 1,024 shards on 0.15 cores, under one seed, longer pauses between slow ticks brought the takeover from the 13th second to the 12th. Giving a large cohort's members up to 2 s before the followers are asked
brought it to the 10th, and 99% served in the 25th, where none had before. The price is those 2 s when such a cohort really has lost two members to silence.

## What was wrong

- **A copy that had just caught up went to rest at once.** Its gain then no longer spoke for its parent, and a follower left its region in 2 of 25 seeds of a story. It now stays awake while its route has a rival.
- **Three members could each defer to the next** in a recovery, as had been feared. `TestS9ThreeMembersDoNotEachDeferToTheNext` showed it. Each member now has one score.

## Open questions

- Each shard still has its own claim, inquiry, suspicion, search and two records in the control store. Together they cost about 2 ms of processor time for each shard in the failover above. One record for a cohort would need a new schema.
- After a restart, all copies recover at once. They could take turns, as those that wake do.
- A shard that is written every second hardly rests in a large group. It could leave its rounds to the list, and keep its own only for repairs.
