# Builds compared

Each table here ran two builds in turn, to show what the changes between them cost or gained. [The manual](../docs/performance.md) has the terms, the machine and the newest figures.
Times are in milliseconds, and the newest comparison comes first.

## The fixes of scripts, order, memory and gateways

`41637227` has those fixes, and the limit on intake. Both builds ran `cascade bench` on a quiet machine of 32 vCPUs, for 5 to 12 s a case. The host kept the newer build's processors waiting for 56, 98 and 5 s, and the older one's for 15, 11 and 24 s.

| Case | `f1b2a065` | `41637227` |
|---|---|---|
| `--slice`: excess lag p99 | 1.8, 3.6, 2.5 | 3.1, 5.4, 2.9 |
| `--slice`: server cores | 9.8, 12.1, 9.2 | 10.1, 13.3, 9.1 |
| 1,500 clients and 60,000 reads a second through a gateway: read p99 | 2.7, 2.8, 2.9 | 2.9, 3.0, 2.8 |
| 256 writers: thousands of writes a second | 75, 77, 84 | 70, 66, 76 |
| Eight writers of 500 KB: writes a second | 407, 426, 430 | 490, 446, 481 |

The newer build had more lag and about a tenth fewer small writes in each of the three pairs, also in the last, when its host was the quieter. Neither was traced. Large writes gained, probably since a frame is now allocated once.

## The limit on intake, and small frames

`c971d794` has those changes, and `f1b2a065` lacks them. These are thousands of durable writes a second on 86 shards, with Valkey's of the same run in brackets.

| Writes in flight | `f1b2a065` | `c971d794` |
|---|---|---|
| 256 | 71 (49), 79 (48), 61 (41) | 71 (47), 70 (45), 67 (46) |
| 4,096 | 236 (192), 231 (193), 182 (148) | 209 (171), 206 (180), 176 (177) |

So 4,096 writers may have lost up to a tenth, which is within the earlier build's range and was not traced. On one shard they lost nothing. The costs of reads and the gaps in one region were alike.

## Against the first build

`cascade bench --slice --duration 20s` ran on a million keys. The host kept the machine's processors waiting for 82 to 88 s in each of the baseline's runs, and for 9 to 44 s in the others.

| | `8e3b7cc` | `15d0c577` |
|---|---|---|
| Lag p50 | 3.2, 3.0, 3.1 | 0.39, 0.46, 0.56 |
| Lag p99 | 10.9, 9.0, 8.6 | 2.1, 2.3, 4.5 |
| Read p99 | 8.3, 9.6, 6.7 | 2.1, 2.1, 2.3 |
| Write p99 | 42, 24, 30 | 9.3, 13, 69 |
| Server cores | 14.4, 13.5, 15.1 | 9.9, 9.7, 11.2 |
| Load held | Never | Once |

The third new run had one gap of 181 ms in its writes, which was not traced. [The manual](../docs/performance.md#the-slice) has the comparison with `6e8a7280` and Valkey.

## Writes with and without a timer

The slice's figures are of `cascade bench --slice`, and those of 256 writers of `go -C peers run . --case writes`. The crowd has 2,000 clients, and its two columns, like those of 256 writers, are from separate sets of runs.
The other tables on this page were measured while a busy primary held every write for up to 3 ms.

| | Without that wait | With it |
|---|---|---|
| Write p50 | 2.86, 1.86, 2.12 | 5.31, 4.59, 4.63 |
| Write p99 | 7.6, 4.9, 6.2 | 11.1, 9.3, 9.6 |
| Lag p50 | 0.48, 0.91, 0.71 | 0.37 to 0.41 |
| Server cores | 10.6, 10.7, 10.9 | 9.7, 8.3, 8.4 |
| Load held | Three times | Twice |
| Under the crowd: write p99 | 8.4, 8.2, 9.7 | 15.4, 12.7, 12.7 |
| Under the crowd: server cores | 12.5 | 11.1 to 11.6 |
| 256 writers, one shard: thousand writes/s | 73, 77, 76 | 79, 84, 79 |
| Valkey, beside those | 42, 48, 46 | 44 to 51 |

The host was contended in the first run. [The entry on the write path](write-path.md) accounts for the time that is left.

## The fixes after `7647529`

The fixes since `7647529` cost Redis reads most. They were measured in four steps, each of which ran two builds in turn.

The first step is from `7647529` to `712fb28`. The Redis figures are of `redis-benchmark -r 10000` on a follower of `cascade dev --nodes 5 --shards 16`. Each `CS.GET` is a quick read, which now takes `MAXAGE 5000`. The lag is of the seventh second of
`cascade bench --slice --keys 100000 --duration 10s`, and the host was contended in its first run.

| | `712fb28` | `7647529` |
|---|---|---|
| `SET`, one client, p50 | 1.27, 1.18, 1.26 | 1.13, 1.29, 1.18 |
| `SET` with `EX`, one client, p50 | 1.43, 1.27, 1.41 | 1.10, 1.13, 1.03 |
| `CS.GET`, one client, p50 | 0.26, 0.26, 0.28 | 0.12, 0.10, 0.10 |
| `CS.GET`, 50 clients, thousand reads/s | 47, 56, 51 | 61, 59, 68 |
| Their p99 | 3.7, 3.5, 2.9 | 0.76, 0.86, 0.80 |
| `CS.GET`, 8 pipelines of 32, thousand reads/s | 429, 477, 473 | 992, 986, 868 |
| Excess lag p99 | 3.16, 1.43, 1.30 | 1.74, 1.69, 1.48 |

A quick Redis read waits for a ping to another host, so that a machine which wakes from a pause gives no stale answer.

From `08cd8ac` to `7295c16`, no cost stands out from the noise. Here the slice ran for 8 s, its figures are of the whole run, and the host was contended in the first two runs of each.

| | `7295c16` | `08cd8ac` |
|---|---|---|
| `SET`, one client, p50 | 1.42, 1.13, 1.18 | 1.09, 1.26, 1.18 |
| `SET` with `EX`, one client, p50 | 1.54, 1.18, 1.28 | 1.24, 1.29, 1.11 |
| `CS.GET`, one client, p50 | 0.29, 0.29, 0.27 | 0.28, 0.30, 0.26 |
| `CS.GET`, 8 pipelines of 32, thousand reads/s | 455, 423, 416 | 462, 421, 465 |
| Write p99 | 12.8, 11.3, 10.8 | 17.1, 14.8, 10.1 |
| Excess lag p99 | 2.04, 1.43, 1.39 | 3.85, 3.51, 1.33 |

From `0d1d515` to `a36fd5e`, one cost stands out: a plain Redis read of a key with a deadline waits for that ping too. The slice's servers took 0 to 7% more. The method is that of the second table.

| | `a36fd5e` | `0d1d515` |
|---|---|---|
| `SET`, one client, p50 | 1.11, 0.98, 0.97 | 1.06, 1.04, 1.15 |
| `SET` in one tag, 8 pipelines of 32, thousand writes/s | 61, 65, 69 | 65, 64, 60 |
| `GET`, one client, p50 | 0.39, 0.42, 0.38 | 0.38, 0.39, 0.37 |
| The same, of keys with a deadline | 0.41, 0.43, 0.40 | 0.36, 0.36, 0.38 |
| Those keys, 50 clients, thousand reads/s | 33, 27, 29 | 34, 34, 34 |
| `CS.GET`, 8 pipelines of 32, thousand reads/s | 453, 428, 451 | 425, 435, 421 |
| Write p99 | 12.2, 13.0, 12.3 | 13.8, 10.6, 11.1 |
| Excess lag p99 | 1.66, 1.71, 1.69 | 1.90, 1.50, 1.39 |
| Server cores | 8.9, 8.8, 8.5 | 9.0, 8.2, 8.1 |

From `bf39e06` to `faa3e80`, no cost stands out by that method. Later changes were not measured.

| | `faa3e80` | `bf39e06` |
|---|---|---|
| `SET`, one client, p50 | 1.18, 1.25, 1.26 | 1.16, 1.24, 1.15 |
| `SET`, 50 clients, thousand writes/s | 11.6, 11.8, 12.8 | 12.5, 12.4, 12.5 |
| `SET` in one tag, 8 pipelines of 32, thousand writes/s | 65, 67, 63 | 66, 60, 68 |
| `CS.GET`, 8 pipelines of 32, thousand reads/s | 442, 428, 475 | 438, 479, 410 |
| Write p99 | 11.9, 10.9, 12.1 | 12.8, 10.8, 10.6 |
| Excess lag p99 | 1.62, 1.29, 1.45 | 2.08, 1.40, 1.30 |
| Server cores | 8.7, 7.8, 8.3 | 8.8, 8.1, 8.2 |

## Forwarders, and a third member before the first commit

`cascade bench --slice --keys 100000 --duration 15s`, with `27369d8` and `99a3844` in turn. The lone writer is `--writers 1 --duration 3s`, and the faults are
`--slice --keys 20000 --faults 4 --fault-hold 1s --fault kill-primary,pause-primary`. The load was held in every run.

| | `27369d8` | `99a3844` |
|---|---|---|
| Excess lag p99 | 1.30, 1.18, 1.09 | 1.60, 1.18, 1.21 |
| Read p99 | 1.75, 1.71, 1.65 | 1.86, 1.66, 1.68 |
| Write p99 | 8.52, 8.19, 6.40 | 6.61, 5.33, 5.48 |
| Server cores | 7.4, 7.0, 6.6 | 7.5, 6.5, 6.7 |
| One writer, p50 | 0.88, 0.87, 0.88 | 0.75, 0.77, 0.76 |
| Write gap after the primary is killed, p50 | 101, 86, 86 | 41, 29, 36 |
| The same, worst | 115, 104, 100 | 48, 41, 41 |
| Write gap after it is paused, p50 | 769, 776, 809 | 745, 753, 791 |

From `27369d8` on, writes pass through a forwarder, and a new primary recruits a third member before it commits. The tables below, and the
[drills](figures-of-earlier-builds.md#drills) that name `01cf9ad`, were measured before both changes. [A later run](figures-of-earlier-builds.md#a-crowd-of-clients) has the figures for many thin clients.

## The slice beside the baseline

`cascade bench --slice --duration 20s`: the Plain workload on a million keys, without TLS. Runs of `01cf9ad` alternated with those of
the [baseline](baseline.md), `8e3b7cc`.

| | `01cf9ad` | Baseline |
|---|---|---|
| Excess lag p50 | 0.32, 0.48, 0.29 | 2.58, 2.41, 2.70 |
| Excess lag p99 | 1.44, 3.76, 1.31 | 5.54, 5.01, 6.57 |
| Excess lag p99.9 | 2.58, 6.42, 2.95 | 7.72, 6.82, 9.21 |
| Read p99 | 1.79, 2.14, 1.72 | 2.83, 2.06, 2.84 |
| Read p99.9 | 2.98, 4.35, 2.49 | 6.55, 3.33, 5.40 |
| Write p50 | 3.41, 4.29, 3.25 | 2.13, 2.02, 2.23 |
| Write p99 | 5.91, 77.9, 5.70 | 6.98, 4.41, 36.0 |
| Server cores | 7.9, 10.3, 7.3 | 14.6, 13.8, 16.3 |
| Generator cores | 5.1, 5.3, 4.8 | 5.3, 5.3, 5.2 |
| MB a node | 382, 405, 389 | 298, 292, 322 |
| Load held | yes, no, yes | yes, yes, no |

By the medians, lag p99 is 3.8 times lower than the baseline's, on 0.54 of its cores. About 1.2 ms of that gain is moved and not saved, since a busy
primary [gathers writes](gathering.md) before it commits them. One run of each missed the limit on writes. The likely cause is the one disk
that all 63 nodes share, and on which they compact after the bulk load.
