# Where a write's milliseconds go

**Problem.** On the slice a write takes 4.3 ms at the median, and a lone writer's takes 1.0. The aim is 1.5 ms, with a p99 of 4. On separate machines it takes 30 ms beyond its round trips, and the aim is 8.

## One machine

These are three runs each of `cascade bench --slice --keys 100000 --duration 7s`, on an otherwise idle EPYC VM of 32 vCPUs, at `b5980e4` with a switch for each wait. Times are in ms.

| Waits | Write p50 | Write p99 | Lag p50 | Server cores | The members' part |
|---|---|---|---|---|---|
| Timers at the forwarder and the primary | 5.9, 4.4, 4.0 | 14, 10, 8.8 | 0.3 | 9.4, 8.5, 7.4 | 0.9 |
| None at the forwarder | 3.7, 3.8, 3.7 | 8.0, 8.6, 8.5 | 0.3 | 8.3, 8.6, 8.1 | 1.0 |
| None at either: a batch waits only for the last one's fsync | 2.4, 2.3, 2.6 | 8.8, 7.1, 14 | 1.1 | 10.2, 10.4, 10.3 | 2.1 |
| The same, and the tree gets entries every 3 ms in place of 2 | 2.4, 2.1, 2.2 | 6.9, 6.7, 6.2 | 1.7 | 10.0, 9.3, 9.5 | 2.1 |
| A batch waits until the near members have synced the last | 2.5, 2.8, 2.7 | 8.2, 8.7, 7.0 | 1.1 | 9.8, 10.4, 10.1 | 1.8 |
| The same, and the tree gets entries every 1 ms | 2.7, 3.3, 2.8 | 6.6, 9.8, 7.6 | 0.2 | 10.6, 10.4, 10.6 | 1.8 |

A second set of three runs timed the parts. The table has the middle run's medians.

| Part | With timers | Without | Without, and no wait for the fsync | Without, on a tmpfs | A lone writer |
|---|---|---|---|---|---|
| The generator's lateness | 0.3 | 0.1 | 0.1 | 0.2 | |
| From the client to the forwarder and back | 0.3 | 0.6 | 0.4 | 0.3 | 0.2 |
| In the forwarder, and to the primary and back | 2.3 | 0.4 | 0.4 | 0.4 | 0.2 |
| In the primary, beyond one secondary's answer | 0.2 | 0.4 | 0.2 | 0.1 | 0.05 |
| To a secondary and back, without its write to the disk | 0.5 | 0.6 | 0.7 | 0.4 | 0.3 |
| That write | 0.5 | 0.4 | 0.4 | 0.02 | 0.35 |
| **The whole: p50; p99** | 4.3; 9.2 | 2.4; 6.8 | 2.2; 6.8 | 1.45; 3.6 | 1.04; 1.6 |

So the forwarder's timer is the large one, and the primary's takes its place when it goes. **The aim is this path's time with no disk at all.** Six hops take 1.3 ms under this load, since each wakes a sleeping processor.
The disk adds 0.9 ms, of which half is a wait for the sync before. A follower's sync took 4 ms, probably because a poll makes 30 of them sync on the one disk at once. That would set the p99.

## Separate machines

On loopback, writes are quickest with no timer. Between machines a packet costs several times as much, and the primary's machine is already the busiest. The question was whether it is quicker there too.
Half of [the rig](rig-runs.md) answered it: 32 nodes on 12 machines in three regions, with 4,200 writes and 160,000 reads a second, and 1,000 clients. All nodes changed their way of batching every ten seconds, for four rounds.

| Time between batches at the primary; at a forwarder | Beyond the trips, p50 | p99 |
|---|---|---|
| 3 ms; 3 ms | 26, 42, 26, 24 | 166, 132, 90, 72 |
| The primary's own fsync; none | 42, 44, 39, 48 | 167, 167, 161, 169 |
| The near members' fsync; none | 36, 45, 36, 38 | 127, 247, 222, 151 |
| 2 ms; a 64th of the write's trips | 31, 34, 30, 33 | 136, 129, 118, 115 |
| 4 ms; a 32nd of them | 33, 35, 25, 22 | 105, 121, 88, 63 |

**I had expected the timers to cost 3 ms there, and they save about 17.** Fewer frames were quicker in nearly every round. The cause is not known. The primary's machine was less busy without timers, so it is not a lack of processor time there.
A long link keeps its frames in order, so more frames may meet more delayed packets that the others must wait for. Plain pings on those machines took 2.2 to 3.8 ms at the median and 10 to 25 at p99, and a write makes three such trips in a row. So 8 ms is about the floor there.

## One rule for both

The switches are in `88f0448b`, the timing of the parts in `630e58b5`, and the alternation in `8a4d12c2`.

One rule fits both findings: keep batches a 16th of their round trips apart, up to 4 ms, so that near writes wait for no timer. It was built, and timed against `da29cc08` in three alternating runs. The host was contended in the first two.

| | With timers | By that rule |
|---|---|---|
| The slice: write p50 | 7.0, 6.6, 4.8 | 4.9, 3.7, 2.5 |
| Write p99 | 17, 15, 9.9 | 12, 11, 8.3 |
| Lag p50 | 0.7, 0.6, 0.2 | 0.9, 1.1, 1.3 |
| Server cores | 9.9, 9.8, 9.1 | 10.7, 11.2, 11.1 |
| Under 2,000 clients: write p99 | 16, 24, 13 | 27, 16, 14 |
| Server cores | 12.2, 11.3, 11.2 | 11.5, 12.3, 12.7 |

Valkey's servers took 8.9, 9.1 and 11.0 cores under those clients, with a write p99 of 24, 23 and 9.1 ms.
The rule takes 2 to 3 ms off a write for one to two cores.

## The other waits, one at a time

"Add switches for five changes to the write path" has these. They are three runs of `cascade bench --slice --keys 50000 --duration 4s` on an otherwise idle VM of 32 vCPUs. Each row adds one change to the row that it names.

| | Change | Write p50 | Write p99 | Lag p50 | Server cores | Kept |
|---|---|---|---|---|---|---|
| A | Timers | 4.75, 4.69, 4.65 | 10.0, 9.6, 9.6 | 0.4, 0.5, 0.4 | 9.8, 9.2, 8.7 | |
| B | A: that rule | 2.71, 2.39, 3.16 | 10.6, 7.4, 10.9 | 1.2, 1.3, 1.2 | 11.9, 11.3, 11.0 | yes |
| C | B: polled followers sync at their own ticks | 2.38, 2.16, 2.34 | 6.4, 7.8, 4.7 | 1.4, 1.4, 1.3 | 11.3, 10.4, 11.2 | yes |
| D | C: commit notices ride with the next batch | 2.31, 2.12, 2.38 | 6.8, 6.2, 4.9 | 1.6, 1.6, 1.5 | 10.8, 10.1, 11.2 | no |
| E | D: no forwarder | 2.06, 2.02, 2.23 | 4.7, 4.5, 5.3 | 1.8, 1.8, 1.7 | 10.8, 10.5, 11.1 | for busy clients |
| F | E: no wait for the primary's last sync | 1.84, 1.68, 263 | 4.4, 4.2, 620 | 1.8, 1.7 | 10.8, 10.0 | for four writes |
| G | E: the tree gets entries every 1 ms, in place of 2 | 2.08, 1.92, 1.90 | 7.4, 5.8, 4.6 | 0.9, 1.0, 1.1 | 11.6, 11.1, 11.0 | yes |

The host starved the VM in F's third run. The guess about the followers' syncs was right: removing the timers did nothing for the p99 until those were spread.

- **A crowd must keep its forwarders,** so only a client with 500 confirmed writes a second goes past one. The slice's primary can then have eight such clients at most.
- **F in full would undo [what 256 writers gained](closed-loop-writes.md).** So the wait begins once four writes are unsynced, which the slice seldom has.
- **The rule's stretch followed the members' worst moments.** With the pacer gone it applied to closed loops too, so one slow sync would have held those back for half a second. The gap now stays under half of the mean commit.
- **Where a near trip is slow, the gap stays.** No timers means several times the frames, and [packets are the cost](packets.md) between machines. That was reasoned, and not measured there.
- **The share became a twelfth, up to 3 ms,** and a forwarder counts only its own link. Far writes thus keep the gap that won between machines.

`O_DIRECT` with `O_DSYNC` was no quicker than a write and `fdatasync`: 421, 398 and 465 µs against 421, 394 and 479, for 1 KiB on a busy disk. Two syncs in flight at once were not built. The log finds damage by
knowing that each batch follows a finished sync, and neighbouring batches share a page.

## Where this stands

[The manual](../docs/performance.md#writes) has the final runs. The slice's servers take about two more cores, of which the members take 1.2.

| Aim | Reached | The floor, and the cause of the rest |
|---|---|---|
| Slice: p50 of 1.5 ms | 1.9 to 2.9 | A lone writer without a forwarder needs about 0.85: four hops and one sync. Under load the generator is 0.1 late, each hop wakes a processor that is busier, and a write waits about 0.4 for the sync before its own, on the slowest of three. |
| p99 of 4 ms, and held | 4.9 to 7.6; held three times in three | It was 3.6 with no disk at all. All 63 nodes sync and compact on one device. |
| From sending to a follower, 2.3 ms | 2.8 to 3.3, as the sum of two medians | The write, then 0.4 in the tree, and up to 1 for the release. |
| p99 of 8 ms under the crowd | 8.2 to 9.7 | Thin clients keep their forwarder's two hops. The tail was not traced. |
| Three times Valkey, with 256 writers | 1.6 to 1.7 | None of these waits applied to them. In one profile on busy cores, a write held the primary's lock for 6.6 µs: 1.8 to apply it, 1.6 to evaluate and log it, 1.2 in sockets, and the rest in messages and answers. That was 58% of the time at 88,000 a second, so even a full pipeline would gain only 1.7 times. Applying outside the lock is still the next step. |
| A write from home within 5 ms of its trip | 2.3 to 3.6 simulated, and 4 to 8 on scant processors | See [what six homes cost](merged-streams.md). |

**Loss on a forwarder's long link** is already hidden by its bundle. At 500 frames a second, 215 ms and 0.1% emulated loss, one connection had a p99 of 202 ms beyond the delay. The bundle's shape had 5.6, and 10 at p99.9.
That is one run each of `BenchmarkLongLink`, on a busy machine. Loss within a region is not hidden.
