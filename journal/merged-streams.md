# What six homes cost one group

**Problem.** On [24 machines](rig-runs.md#the-third-run-answers), homes left a write 9 to 39 ms above the nearest region's round trip, where the aim is 5. Excess lag p99 rose from 34 to 93 ms,
and some follower served no reads.

| Suspect | Finding |
|---|---|
| A follower that serves nothing | The bench was wrong. Clients spare the members of every sync set, and it counted those of the other five as followers. It also sent their share of reads to random neighbours. It now spares them too. |
| A secondary that is farther than it need be | Not in that run. Of twelve first plans, from 12 to 3,000 nodes, all with nine nodes or more in a group had the least possible trip. Groups of six or eight have only two hosts in some home and its nearest region, and wait 8 to 85 ms longer. The manual had called six enough. |
| The way to the primary | It never leaves the region. But the forwarder and the primary each held a write for up to 3 ms. A forwarder beside the primary [no longer does](write-path.md). |
| Frames | This is the main cause. Each sync set sent its own stream down every edge, so a node sent five times the frames. Three quarters of them were feeds within a region. |

## Merging at the head

All six streams enter a region at the same head. It now holds far entries for the next frame that it sends anyway, or until 8 ms after its last. Entries of its own region's home, and proofs, never wait.
So a user reads her own write as soon as before, and the repair of trees sees the same proofs.

These are simulated, with one seed: `go test ./internal/lab/sim -run - -bench Homes -benchtime 1x`. There are 63 nodes on 24 machines, and 4,200 writes a second. A scant machine has half a core.

| Shape | Frames a node sends a second: before, after | The same, scant | Median above the nearest trip, ms | The same, scant: before; after |
|---|---|---|---|---|
| No homes | 405, 397 | 262, 258 | 3.3 beside the primary | 6.1; 6.2 |
| One group with six sync sets | 2,112, 1,269 | 848, 752 | 2.3 to 3.5 | 5.2 to 9.1; 5.0 to 8.1 |
| Two groups with three each | 1,198, 954 | 789, 643 | 2.2 to 3.5 | 5.2 to 9.1; 5.2 to 8.4 |
| Six groups with one each | 491, 543 | 405, 425 | 2.3 to 3.6 | 4.3 to 6.1; 4.0 to 6.2 |

"After" also has the new gaps between batches, which are shorter across Europe's 24 ms. That is why six groups send more than they did.
**Smaller groups still win,** since merging cannot touch what crosses between regions: thirty feeds and sixty standbys, where one sync set has five and ten.
Where processors are scant, frames had been merging in the queues already, so the gain there is a tenth.

| Also tried | Result |
|---|---|
| Hold proofs too, with a gap of 6 ms | Shared proofs take another path, and then went in 2,500 frames a second of their own. |
| A longer gap | Not built. A follower pulls from its standby once its parent is 25 ms behind, and the wait counts toward that. |

**The price** is up to 8 ms more lag for another region's data, which is 12 to 113 ms old by then. In the simulator the median rose by 0.4 to 1.5 ms, with the gap of 6 ms.

## Copies on long links

A long link sends a small frame [two or three times](long-links.md#copies-that-cost-no-packets), and the copies rode with later frames only above 200 frames a second. A home's streams are mostly below that.
The limit is now about 80. These are real processes: 24 nodes in six emulated regions, with homes and 800 writes a second, on six cores of a very busy machine, in alternating runs.

| | Before | Merged | Merged, and riding copies |
|---|---|---|---|
| Thousand packets a second | 68, 65, 57 | 55, 56, 58 | 51, 47, 52 |

Latency and cores could not be told from the noise there: 6 to 15 ms beyond the trips at the median, and 3.4 to 4.8 cores, for all three.
The price of riding is that a frame whose packet is lost comes one gap late. With 110 frames a second and 0.1% emulated loss, one run of `BenchmarkLongLink` each took p99 from 5.7 to 6.5 ms over 62 ms, and from 5.8 to 10.0 over 215 ms.
