# One failover for each sync set

**Problem.** On 24 machines at 75% of their processors, a group of 63 nodes and 86 shards had not recovered 100 s after a power loss.
Its one sync set had split into about 15. The simulator charged no processor time, so it could not show that.

## Prices

Eight real nodes ran on four vCPUs of a busy EPYC machine, for 5 s at each load. The table has milliseconds of processor time a second.

| Load | Primary | Secondary | Leaf | What the leaf read each second |
|---|---|---|---|---|
| 1 shard, idle | 23 | 18 | 15 | 25 frames |
| 86 shards, idle | 21 | 19 | 12 | 25 frames, 1,300 messages |
| 4,096 shards, idle | 510 | 240 | 150 | 23 frames, 55,000 messages |
| 1 shard, 4,200 writes/s | 277 | 210 | 48 | 243 frames, 4,200 entries |
| 86 shards, 4,200 writes/s | 333 | 230 | 48 | 318 frames, 4,200 entries |

The idle rows give about 1 µs for a message and for a follower's tick, 2 µs for a secondary's tick and 4 µs for a primary's. The leaf's loaded rows agree with
45 µs a frame and 6 µs an entry. What is left of a secondary's gives 300 to 500 µs for an fsync with its step. The prices of a write, a receipt and a record in the control store are estimates.
`internal/lab/sim/machine.go` charges these. It prices a kind of work, so it cannot see that one call of the protocol takes longer than another.

## The loop, on real nodes

63 nodes on four vCPUs, in six emulated regions, at 1,000 writes/s, were all killed and started again. One run each, on a busy machine.

| Build | Shards | All serve and take writes after | Primaries | Claims, inquiries, canvasses and their answers |
|---|---|---|---|---|
| Before | 1 | 3.6 to 6.5 s | 1 | Too few to show |
| Before | 86 | 8.7 to 12.3 s | 2 | 257,000 of about 340,000 messages in the worst 3.4 s |
| After | 86 | 3.5 to 6.4 s | 1 | 65,000 of about 300,000 in the worst 2.9 s |

So the questions were most of a recovery's messages, as the simulator had suggested. These nodes had enough time to get out of it, so the run does not show the loop sustaining itself.

## What the simulator showed

Every machine loses power, is back after 4 to 6.5 s, and then has about 0.15 cores for its two or three nodes. That is too little for the load, so about 40% of writes are confirmed even at rest, with one shard too.

I had expected the cost of messages for each shard to be the limit. But a frame costs 45 messages, and one shard saturated its members too. There were four loops.

- **Questions were repeated by the clock.** A late member read the answers late, asked again, and got later still.
- **A search pinged all 60 followers** ten times a second, and a poll asked all of them once the nearest were late.
- **Every stale follower probed every member** five times a second, which was 250 frames a second each way on each member.
- **The index of request ids** ran in every step of a takeover, and a node makes a step for each connection. So the new primary seemed silent, and lost its shards in pieces.

The table gives the seconds from the power loss until 99% of copies serve for good, under seeds 1 to 4. A dash means never. Each row includes those above it.

| Step | 1 shard | 86 shards | Sync sets of the 86 at the end |
|---|---|---|---|
| Before | 26, 18, 16, 21 | –, –, –, – | 4, 12, 7, 9 |
| Take over before the index is read | 11, 9.7, 8.8, 9.1 | Not run | |
| Repeat a question only once it has been read; ping only enough recruits | 10, 9.6, 8.9, 9.1 | 25, –, 9.2, 12 | 2, 3, 1, 2 |
| One poll; one member recovers a cohort; splinters rejoin | 10, 10, 8.9, 8.8 | 10, 11, 9.1, 9.6 | 1, 1, 1, 1 |
| Only a region's first ranks probe often | 10, 9.9, 8.9, 8.8 | 12, 11, 9.1, 9.6 | 1, 1, 1, 1 |

The last step gains nothing in this measure, since the group now serves before the probes pile up. It stays because it bounds what a stale group sends to a member.

**What failed.** The first index rested only once the node counted as busy. A node that never rests is never late by its own clock, so it did not rest, and was deposed in 2 of 4 seeds.
It now rests by what its last step took, and no primary was deposed in 9 runs. Allowing for a member's lateness before a claim goes to the followers also waited for a deaf member, so that now needs recent answers.

## Twenty new seeds

| Seconds from the power loss | 1 shard | 86 shards |
|---|---|---|
| Until 99% of copies serve: mean, and range | 8.8, from 7.0 to 12.8 | 9.8, from 7.8 to 13.7 |
| Until the first write | 16 to 23, and once over 25 | 7 to 11 |
| Until 99% of shards take writes | The same | Over 25, but for one 24 |

So reads return 11% later than with one shard. The last node starts after up to 6.5 s, and counted from there the difference is nearer 40%. No primary was deposed in any of the 40 runs.

Two seeds still had two sync sets after 25 s. In one, a repair had put the splinter on its planned members, and such shards stayed. In the other, a busy successor's proposal ran out before it had read its witnesses' answers.
Both are fixed, and both seeds now end with one.

## Single faults

These are the longest gaps without any confirmed write, for 86 shards with 0.85 cores to spare, under two seeds.

| A swap takes | A secondary's machine pauses | The primary's loses power |
|---|---|---|
| 450 ms | 0.9 s | 2.0 s |
| 100 ms | 0.6 s | 1.0 s |

Calls for swaps now overlap. All 86 shards went in one call in these runs, so they do not show what that gains. On separate machines, a second call had cost 0.57 s.

## Thousands of shards

Six real nodes with 4,096 shards were all killed and started again, on four vCPUs of an overloaded machine. After 27 s the old build had no shard that took writes, and the new one had 953. That is one run each, and both fail.
The new one works out a cohort's recruits and witnesses once, reviews a cohort of over 256 shards less often, and lets its copies take turns to probe a node that has refused them.
Before that, its members answered no request for seconds at a time. Its profile is now flat: a quarter is ticks, and the rest is messages, garbage, and the JSON of configs, intents and seats.
The simulator did not get through its warm-up with 4,096 shards and 63 nodes in two minutes, so it has no figure for them. With 1,024 shards and 0.15 cores, one seed had not recovered after 25 s, so the default stays as it is.

## The decision

**Shared coordination is enough for 86 shards, and one log for each sync set is not needed for them.** Reads return about as soon as with one shard, in one sync set.

It is not enough for 4,096 shards on one sync set, but one log is not the next step there either. The limit is no longer the failover: such a primary needs half a core while idle, for ticks, rounds and proofs.
No change to failovers fits that into 0.15 cores. The next step is shards that rest, as below. One log would give the same, and would also change the log's format, sessions and moves.

## Where the targets stand

These are seconds from the power loss in `TestSlice`, on 0.15 cores and with all checks on. "Before" is `f475a4a4`, and the rest is the protocol of `1250e920`.
Seeds 301 to 320 showed that [a busy member starved its catch-up](bugs/busy-member-starves-catch-up.md). Seeds 321 to 340 were first run after that fix.

| Shards | Seeds | Until 99% of copies serve for good: mean, median, worst | The same before | Until 99% of shards take writes: mean |
|---|---|---|---|---|
| 1 | 301 to 320 | 10.2, 9.4, 19.9 | The same | 15.4 |
| 86 | 301 to 320 | 11.3, 9.6, 19.0 | 13.9, 9.6, 39.1 | 19.5 |
| 1 | 321 to 340 | 9.8, 9.3, 16.1 | Not run | 16.7 |
| 86 | 321 to 340 | 11.5, 9.6, 20.9 | 12.1, 9.6, 22.0 | 20.8 |
| 1,024 | 301 to 304 | 29.6, 29.6, 37.8 | Not within 60 s, under seed 301 | 29.7 |
| 4,096 | 301 | Not within 60 s | The same | Not within 60 s |

Every run ended with one sync set.

- **86 shards miss the target of 15% on the unseen seeds:** by the mean, reads take 18% longer than with one shard, and writes 25%. The medians of reads differ by 3%.
  In the slow runs that were read, all copies mostly served by 11 s. Then the waiting writes came at once, proofs paused for seconds, and some copies lapsed again. Writes wait for [the index](index-after-a-restart.md).
- **1,024 shards now recover under all four seeds,** in three times one shard's time. The members' machines are full throughout. After the takeover, the commonest message is a standby's position, at up to 330,000 a second.
- **4,096 shards do not recover.** They are taken over in two halves, by 28 s, but none gets its recruits. Claims and their answers fill the members' machines. It needs one claim and one record for a cohort, which is a new format. A seed takes over ten minutes, so only one was run.

Real nodes ran on four vCPUs of a busy machine, three times each (`go test ./internal/lab/devcluster -run - -bench Shards -benchtime 1x`). Times are until every shard takes writes on three members.

| Four nodes | Start, s | The primary is killed, s | All nodes restart, s | Idle primary, ms/s |
|---|---|---|---|---|
| 86 shards | 0.6, 0.5, 0.8 | 0.14, 0.13, 0.14 | 0.4, 0.4, 0.4 | 8, 8, 12 |
| 16,384 shards | 3.3, 3.8, 4.6 | 4.5, 3.9, 4.6 | 10.8, 12.6, 10.6 | 26, 24, 56 |

So 16,384 shards start and fail over within 10 s, miss that after a restart of all nodes, and idle at three to five times the cost of 86. [Large cohorts](large-cohorts.md) has what was tried.

**The default stays at 16.** For one load of 4,000 writes and 20,000 reads a second, six nodes used 35.3, 37.1 and 38.6 s of processor time with 16 shards, and 39.6, 38.8 and 39.0 s with 1,024, in alternating runs.
That is 1 to 12% more, where an earlier build paid a fifth. The reason that remains is the slow recovery on full machines.

## Open questions

- **Shards that rest** have since been built. [Their entry](shards-that-rest.md) has the figures.
- **One claim and one inquiry.** A frame [now has each only once](one-claim-for-a-cohort.md). When this was written, they shared frames and were asked once, but each shard still has its own message, intent and record in the control store. That is 1 to 5 µs a shard and node. It matters only above a thousand shards.
- **The index.** After a power loss on 0.15 cores, one shard takes writes after 19 s. Of 86, the first do after 10 s and the last after 31 s, because the first ones' writes compete with the others' index. Reading it while the recovery waits [gained little](index-after-a-restart.md).
- **Each shard still keeps its own suspicion, turn and search.** They agree because they start in the same step and look at the same peers, and S17 repairs what is left. Holding them in the cohort would make a tick's cost independent of its size.
