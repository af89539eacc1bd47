# A forwarder tries once for many shards

[Credits](credits.md) have since replaced the throttles on writes that this entry describes.

**Problem.** In the simulator's power loss on 0.15 cores, [1,024 shards](large-cohorts.md) needed 20 s or never recovered, and one shard needed 9 s.
Refused writes took 38, 61 and 40% of the primary's machine in its first three seconds. A forwarder bounded the retries of each shard, but a shard that is written once a second never meets that bound.
With no writes at all, the same seed served after 12.3 s. So that is the most that any rule for retries can gain.

**The rule.** A primary that has refused 32 shards, and has served none for a second, gets a **ration**: up to 16 tries in 200 ms from each forwarder. The other writes wait at the forwarder, for their usual 3 s.
`pace.Refusals` decides this, for the router and the simulator alike. A cluster with the default of 16 shards never has one.

- Only a lost connection counts, or a refusal that any write to that shard would meet. Otherwise a restore's writes would wait behind those that its lock refuses.
- A refusal that names another primary does not count, since a forwarder may have no other way to learn of that one.
- Half of the tries are kept for shards that have not been refused, or have a new config. So stuck shards do not keep those waiting.

## How it ends

Cells give the seconds until 99% of the copies serve for good, with 1,024 shards. A dash means not within the 35 or 40 s that were run, and an empty cell was not run.

| Option | Seed 1 | 101 | 102 | 103 | 104 |
|---|---|---|---|---|---|
| No ration | – | 19.7 | 19.4 | 18.9 | 20.7 |
| Each shard that is served earns four tries, and eight in a row end it | 21.9 | | | | |
| The first write that is served ends it | 18.5 | 28.4 | 16.5 | – | 28.9 |
| It ends once a beat's tries meet no refusal, and otherwise eases for 5 s | | 13.7 | 12.3 | 22.7 | 25.0 |

The first design is in the commit "route: ration the tries at a primary that refuses many shards". With 400 sound shards among 1,024, it had found only 323 after ten beats, and the rest came ever more slowly.
The second is "route: end a ration with the first write that is served". Three seeds of four served by 14 s, but 3 s of writes then came at once, while four shards in five still lacked their index.
Rounds stopped for 2 s at a time, and followers began to change parents. The last row is what runs. It was designed after seeds 101 to 103 had been seen.
With it, all four seeds first serve after 12 to 17 s. But two are then worse by this measure than with no ration: one dips to 94% for a second, and one to 97% for four, while followers change parents.

## Against one shard

| Shards | Reads, before | Reads, after | 99% of shards take writes, after |
|---|---|---|---|
| 1 | The same | 8.4, 9.6, 8.2, 9.8 | 16.4, 18.2, 17.1, 18.5 |
| 86 | 9.6, 9.7, 9.4, 12.2 | 8.7, 7.6, 8.9, 8.4 | 25.8, 25.4, 26.6, 26.4 |
| 1,024 | 19.7, 19.4, 18.9, 20.7 | 13.7, 12.3, 22.7, 25.0 | 33.1, 34.4, 36.5, 34.1 |
| 4,096 | Not run | Nothing served by 29 s, under two seeds | |

These are seeds 101 to 104 of `TestSlice`, without the checks after each step, and from before the index was read beside the steps. The last row ran with the second design, and was stopped early. The target is 15% over one shard's time. For reads, 86 shards meet it under these seeds, and the others miss it.

- **1,024 shards.** Under seed 1, refusals now take under a tenth before the takeover. The machine is still full, of work for each shard: about 25% for ticks, up to 30% for reading 60 followers' reports, 10 to 20% for intents and the store's records, and 11 to 14% for the index.
  A forwarder that starts after the primary also sends its whole backlog before it sees a refusal, which took 45% for a second under seed 103.
- **4,096 shards.** The same work is four times as much. The first takeovers came after 16 and 18 s, only half of the shards had had one by 29 s, and one seed had split. This needs one inquiry, report and record for a cohort.
- **Writes.** They wait for [the index of request ids](index-after-a-restart.md). Shards that have theirs take writes, which fill the machine, so the last shard is later than a lone one would be.

## New seeds, with the index beside the steps

| Shards | Reads, seeds 105 and 106 | 99% of shards take writes |
|---|---|---|
| 1 | 10.2, 8.5 | 16.5, 17.4 |
| 86 | 10.5, 10.4 | 19.4, 23.3 |
| 1,024 | –, – | 28.6, – |

So 86 shards miss the target under one seed, and 1,024 still need not recover. Under seed 105 all copies served from 16 s, and from 22 s on about a tenth or more did not. Under seed 106 recruiting took 5 s, and the cohort split into five sync sets.
The index now takes about 20 to 30% of the machine during the recovery, where it took 11 to 14%, which may have used up what the ration saved. These seeds were not run with either change alone, so that is not shown.

## The price

When a primary comes back at once, the waiting writes leave up to a beat and a round trip later. When only some of its shards come back, one of those can wait up to 5 s for a try.
If one shard of 1,024 comes back with no new config, it gets a try about every 25 s while the others stay stuck and busy. None of this was timed on real nodes.
