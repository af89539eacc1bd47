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

## Where this stands

The timers stay for now. The switches are in `88f0448b`, the timing of the parts in `630e58b5`, and the alternation in `8a4d12c2`.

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
The rule takes 2 to 3 ms off a write for one to two cores. It is not merged, since it has not been through the simulator or the tests on scant processors.
