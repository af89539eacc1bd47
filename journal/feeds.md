# One feed into a region, or two

## Problem

A lost packet stalls a region's feed for a round trip. [Copies on the link](long-links.md) hide that, but were
measured only with emulated loss. A second feed would cost about the same bytes, and use another path.

## Options

| Design | Feeds | Live lane between regions |
|---|---|---|
| Copies | One | 6 stripes, each frame on 2 or 3 connections |
| Two feeds (commit d3c7b93) | The head also attaches to the other secondary, and the first copy wins | One connection |
| Plain | One | One connection |

## Measurement

Each design had a cluster of its own: 19 nodes and 86 shards on six VMs of 2 to 4 cores, one a region, with TLS.
The primary and one secondary were in us-east, and the other in us-west. The network dropped and delayed real
packets, with an MTU of 1,500 and the round trips of `deploy/regions.json`. The kernel (Linux 7.3) has BBR,
and it is the default there. The load came from a seventh VM, at us-east's distances but with no loss, so that the
lag probes lost nothing themselves.

    cascade bench --addr ADDR --workload murmur --keys 500 --writes 4200 --reads 500 --duration 35s

All builds were commit 2a4eb67 with the change under test. The three designs ran at once, three times, and changed
machines each time, since these VMs' speeds can differ by a factor of two. Their traffic goes through tunnels
that use their own cores.

Cells give the three runs. Times are in ms, and lag is excess lag. A write needs 62 ms. MB/s is what a far region's
interface received, headers included. Refused counts lag probes, of about 15,500 a run. No answer was wrong.

### As first built

| Loss | Design | Lag p50 | Lag p99 | Lag p99.9 | Write p99 | MB/s | Refused |
|---|---|---|---|---|---|---|---|
| 0% | Copies | 0, 1, 3 | 28, 21, 65 | 162, 161, 220 | 110, 81, 117 | 1.69 | 0, 0, 0 |
| 0% | Two feeds | 0, 0, 0 | 29, 27, 36 | 118, 108, 109 | 208, 254, 153 | 1.59 | 0, 0, 0 |
| 0% | Plain | 0, 0, 0 | 148, 168, 157 | 379, 380, 379 | 264, 158, 155 | 0.82 | 0, 0, 0 |
| 0.1% | Copies | 1, 0, 0 | 46, 40, 26 | 131, 110, 160 | 91, 111, 74 | 1.73 | 0, 0, 0 |
| 0.1% | Two feeds | 0, 0, 0 | 69, 60, 62 | 159, 159, 163 | 177, 218, 176 | 1.58 | 0, 0, 0 |
| 0.1% | Plain | 0, 0, 0 | 215, 205, 212 | 372, 385, 378 | 212, 254, 217 | 0.82 | 0, 0, 0 |
| 1% | Copies | 2, 1, 1 | 205, 205, 202 | 261, 259, 266 | 139, 138, 145 | 1.73 | 0, 0, 0 |
| 1% | Two feeds | 24, 40, 24 | 229, 259, 256 | 441, 322, 1598 | 343, 298, 214 | 1.57 | 0, 0, 86 |
| 1% | Plain | 29, 38, 38 | 578, 413, 519 | 1988, 927, 1808 | 230, 230, 314 | 0.84 | 113, 40, 117 |

**With no loss, the plain feed's p99 was 150 ms.** The first guess was loss in the tunnels, but the senders had
repeated at most 131 packets of four million. `ss -ti` showed the cause: a window of 4 packets, with 270 KB unsent.
Every ten seconds BBR nearly stops for 200 ms and a round trip, to measure the path with no queue on it.

So a long link's connection now restarts BBR every 4 s, if little is waiting in it. That keeps the window, and resets
the ten seconds. A connection that fills its path is left to BBR. Cubic was not tried: by the usual formula it
carries about 120 KB/s a connection at 150 ms and 1% loss.

### With BBR restarted

| Loss | Design | Lag p50 | Lag p99 | Lag p99.9 | Write p99 | MB/s | Refused |
|---|---|---|---|---|---|---|---|
| 0% | Copies | 0, 0, 0 | 7, 4, 7 | 24, 52, 45 | 76, 78, 82 | 1.77 | 0, 0, 0 |
| 0% | Two feeds | 0, 0, 0 | 6, 5, 3 | 84, 61, 44 | 80, 77, 76 | 1.59 | 0, 0, 0 |
| 0% | Plain | 0, 0, 0 | 5, 6, 5 | 51, 49, 56 | 80, 80, 73 | 0.82 | 0, 0, 0 |
| 0.1% | Copies | 0, 0, 0 | 12, 4, 59 | 94, 67, 91 | 81, 78, 82 | 1.75 | 0, 0, 0 |
| 0.1% | Two feeds | 0, 0, 0 | 56, 58, 58 | 71, 77, 80 | 136, 141, 136 | 1.57 | 0, 0, 0 |
| 0.1% | Plain | 0, 0, 0 | 160, 164, 158 | 225, 226, 226 | 136, 147, 137 | 0.82 | 0, 0, 0 |
| 1% | Copies | 0, 1, 0 | 157, 176, 185 | 247, 230, 246 | 132, 128, 131 | 1.74 | 0, 0, 0 |
| 1% | Two feeds | 11, 18, 13 | 212, 217, 211 | 254, 239, 234 | 206, 232, 185 | 1.54 | 0, 0, 0 |
| 1% | Plain | 24, 28, 24 | 292, 491, 275 | 677, 2116, 455 | 208, 249, 193 | 0.83 | 21, 92, 0 |

## Choice

One feed with copies on the link, and BBR restarted. Two feeds were removed in fa6b585.

- The second feed takes a longer path, so it can only cap a stall at the detour. Into Europe that is 58 ms.
- It does nothing for the sync set's own link. With loss its writes were slower, and at 1% primaries evicted
  healthy secondaries in five runs of six. With copies they evicted none.
- At 1% loss, copies kept every region fresh: no read was refused, and the worst lag was 352 ms (286 ms with BBR
  restarted). The plain feed refused probes in five runs of six.

## Still open

- At 0.1% loss, one run in three missed the 50 ms target for lag, and its followers had changed parents. Write p99
  is 16 to 20 ms above the round trip, and the target is 10.
- At 1% loss, lag p99 is close to a long round trip.
- Not measured: two feeds together with copies, and restarts of BBR on a path that others congest.
