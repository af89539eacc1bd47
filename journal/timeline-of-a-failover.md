# The timeline of a failover

**Problem.** On [separate machines](rig-runs.md), writes stopped for 1.7 s when a secondary paused, 2.5 s when the primary lost power, and 2.9 s when its region was cut off. The sync set was whole after 1.5, 1.5 and 2.3 s.
The simulator gave 0.75 and 1.1 s for the first two, so it could not say why.

## Making the simulator as slow

`TestTimeline` adds four things to the slice. Each machine stands still about every 2 s, for up to 200 ms. Long links lose 0.1% of their packets. A lane that has not been used lately takes three round trips to dial. And the control store's leader is in eu-west.
The first was chosen to fit the stalls that calm seconds had shown on those machines. With 86 shards and one seed, the sync set was then whole after 1.2, 1.5 and 2.6 s.

    go test ./internal/lab/sim -run TestTimeline -v -slice.fault region -slice.shards 8 -sim.seed 1

The table has milliseconds from the fault, for 8 shards under seeds 1 to 4. The gap is counted as the load generator counts it, for each region and shard.

| Fault | Build | The swap is sent | The set is whole | Write gap |
|---|---|---|---|---|
| A secondary's machine pauses | Before | 635, 1,280, 1,180, 635 | 775, 1,420, 1,325, 780 | 718, 1,293, 1,315, 732 |
| | After | 600, 835, 855, 635 | 745, 975, 995, 780 | 725, 899, 993, 731 |
| The primary's loses power | Before | 765, 1,230, 1,335, 865 | 905, 1,375, 1,480, 1,010 | 1,370, 1,795, 1,812, 1,488 |
| | After | 745, 810, 1,085, 765 | 885, 950, 1,230, 905 | 1,328, 1,528, 1,577, 1,330 |
| Its region is cut off | Before | 1,610, 2,055, 2,325, 1,570 | 1,860, 2,305, 2,575, 1,825 | 2,263, 2,456, 2,899, 2,175 |
| | After | 895, 910, 1,205, 875 | 1,150, 1,165, 1,460, 1,125 | 1,526, 1,435, 1,823, 1,534 |

After a takeover, about 0.45 s of the gap is distance: the farthest forwarder must hear of it, and its write must go there and back.

## What was neither detection nor a needed trip

| Wait | Change | Its gain alone |
|---|---|---|
| A far secondary that has lost both others needs half of the group as witnesses (S10), and had no connection to them | It pings the nearest of those every 10 s | From the intent to the swap, 0.88 s became 0.14 s |
| A head whose parent and standby were both in the lost region had to dial the far secondary | That member keeps its lanes to the heads open | Excess lag p99 under seed 3 fell from 1.5 to 0.3 s |
| The best recruit was often on the lost member's own machine, and was waited for until it too counted as lost | Nobody waits for those, and the others are pinged halfway through the patience | Up to 0.3 s and the slack |
| Slack was added to the patience, though both are there to outlast the same stalls | Across regions it takes the place of up to 350 ms of a primary's patience, and 250 ms of a secondary's, unless either node is swamped | That much, where there is slack |
| A node called whichever control member had connected or answered first | It calls the nearest, by the time of its connect | Computed: from us-east, 140 ms in place of 257 through us-west, or 455 through ap-southeast |
| A forwarder let only 128 held writes go to a new primary in a round trip | See [the backlog](a-failovers-backlog.md) | Not in the simulator |

24 real nodes in six emulated regions shared four vCPUs of an overloaded machine, with 16 shards and 600 writes/s. The builds alternated. The new one lacked the last two changes.

| Fault | Before, ms: out of its role; write gap | After |
|---|---|---|
| `pause-primary` | 1,186, 1,258, 937; 1,540, 1,353, 1,039 | 906, 951, 870; 973, 1,090, 901 |
| `lose-region` | 1,685, 1,424, 969; 2,831, 1,976, 1,417 | 1,135, 1,502, 946; 1,767, 2,048, 2,333 |

The second row shows no gain. That cluster was too young for any connection to have closed.

## The price of less patience

`BenchmarkStalls` counts the changes of a sync set under stalls that all end by themselves. Each node has three of over 100 ms in 30 s, and longer ones get rarer by a power of their length. Cells give evictions and takeovers in four hours, with the moves back to the plan.
On separate machines the longest stall in about 400 calm seconds was 0.37 s, which fits the last column.

| Rule | Power 2 | Power 3 | Power 4 |
|---|---|---|---|
| Slack adds to the patience | 73; 36 | 7; 12 | 0; 2 |
| They overlap only for evictions | 106; 38 | 17; 14 | 2; 2 |
| They overlap for both, which was chosen | 104; 48 | 20; 12 | 2; 0 |

Within one region the rule is as it was, since the gap there is already under a second.

## Not done

- **Saving the intent halfway through the patience** would gain 65 ms, or 140 with a region lost. But every stall of a quarter of a second would then leave an intent, which costs a swap and [can hold a later failover](bugs/k22-proposer-dies-before-its-swap.md). A large group's primary [now does](a-failovers-burst.md).
- **Lag through a paused secondary is still 170 to 215 ms at p99** in the simulator, where it was 185 to 260, and the target is 150. The paused node's children were not the cause on separate machines: all five had another parent a second before commits resumed.
  But the whole stall's writes commit at once, and they are more than 1% of the samples. Of the writes that were sent in the stall's last second, half were then over 480 ms late. At the measured prices, a machine's three nodes need about 75 ms of a processor for each second of that backlog.
  Committing it gradually would flatter the lag, and make every one of those writes wait longer. So only a shorter stall helps.
