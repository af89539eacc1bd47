# Figures of earlier builds

The manual gives the figures of the present design. These were taken on builds that have since been replaced, and most have not been taken again.
Each names its build and its method. [Checks of earlier builds](checks-of-earlier-builds.md) has the runs that tested the promises.

## Drills

These are from a 32-vCPU AMD EPYC virtual machine on a shared host. Unless a row says otherwise, the cluster is
the slice: 63 nodes, 86 shards, 4,200 writes/s and 315,000 reads/s. Delay between regions, cuts and slow disks were
emulated. Runs had 15 to 18 of its vCPUs, and the others were busy. No completed run found a wrong
answer, an alarm or a crash. [The first drills](failure-timing.md) are older still.

### A member, in one region

Times are the median and the worst. At that commit a new primary did not wait for a third member, so [today's gap is longer](../docs/performance.md#failover-in-one-region).

```sh
cascade bench --slice --keys 100000 --faults N --fault-hold 1s --fault NAME,NAME,...
```

| Fault | N | Commit | Target | Write gap, ms | Out of role, ms | Three members, ms |
|---|---|---|---|---|---|---|
| `kill-primary` | 20 | `01cf9ad` | gap 250 ms | 48, 59 | 50, 57 | 128, 186 |
| `terminate-primary` | 20 | `01cf9ad` | gap 50 ms, none failed | 20, 33 | 25, 45 | 120, 163 |
| `pause-primary` | 20 | `01cf9ad` | gap 2 s | 743, 823 | 699, 752 | 787, 844 |
| `cut-primary` | 20 | `01cf9ad` | gap 2 s | 735, 794 | 710, 762 | 791, 894 |
| `slow-secondary` | 20 | `01cf9ad` | out in 3 s, three in 2 s more | 204, 302 | 1,075, 1,104 | 1,128, 1,510 |
| `slow-primary-disk` | 20 | `01cf9ad` | the same | 208, 307 | 1,076, 1,106 | 1,179, 1,207 |

- No read failed or was refused, no snapshot was sent, and no follower with a healthy parent left it. 62 writes failed, all while a primary's disk was slow.
- After a slow disk was replaced, write p99 was 8 ms at the median, and 15 ms at worst.
- A killed primary was fresh again 0.6 s after its restart at the median, and 0.8 s at worst.

### A member, in six regions

```sh
cascade bench --slice --keys 100000 --wan deploy/regions.json --fault NAME --faults N
```

| Fault | N | Commit | Target | Write gap, ms | Out of role, ms | Three members, ms | Refused reads |
|---|---|---|---|---|---|---|---|
| `lose-region` | 8 | `01cf9ad` | gap 4 s | 2,168, 2,492 | 1,967, 2,251 | 2,375, 2,877 | 171,411 |
| `pause-primary`, held 1 s | 10 | `01cf9ad` | gap 2 s | 868, 931 | 857, 876 | 945, 962 | 0 |
| `cut-primary`, held 1 s | 10 | `01cf9ad` | gap 2 s | 866, 932 | 858, 941 | 947, 1,096 | 0 |

- No request failed, no snapshot was sent, and no follower with a healthy parent moved.
- A refused read is tried again. During a region's loss, read p99.9 was 184 ms at the median and 477 ms at worst.

### Only empty nodes

With 1 GB in 16 shards and four of five nodes wiped, the last shard took writes 3.8 s after they restarted, in both of two runs at `79cc23f`, over loopback on a busy machine.
At that speed the 10 s of P5 cover about 2.5 GB a node. That run waited for one new copy, and on four hosts or more a shard now waits for two.

### A follower

```sh
cascade bench --slice --keys 100000 --fanout 7 --fault NAME --faults N                        # one region
cascade bench --slice --keys 100000 --wan deploy/regions.json --fault NAME --faults N   # six
```

These runs are from before followers had standbys. Times are in ms, one for each fault. Those beneath a stalled parent should lag at most 1 s, and receive at most 1.2 times a healthy
follower's bytes. Where every follower is beneath it, those that kept their parents stand in for healthy ones.
The load generator's own lateness is part of every latency, so give a
drill its processors to itself, and check `send_delay` in `--json`.

| Fault | Regions | Commit | Followers beneath | Their worst excess lag | Moved, all its own children | Bytes |
|---|---|---|---|---|---|---|
| `stall-head` | 1 | `01cf9ad` | 59, 59, 59 | 422, 482, 546 | 6, 7, 7 | 1.00 |
| `slow-parent` | 1 | `01cf9ad` | 59, 59, 58 | 470, 471, 379 | 7, 7, 13 | 1.04 |
| `stall-head` | 6 | `01cf9ad` | 10, 10 | 400, 481 | 8, 8 | 1.00 |

| Fault | Regions | Commit | Read p99.9 | All fresh after healing | Bytes |
|---|---|---|---|---|---|
| `kill-follower`, 1 s | 1 | `01cf9ad` | median 4.0, worst 11 (target 50) | 1,049, 995, 1,072 | 1.91 |
| `pause-follower`, 7 s | 1 | `01cf9ad` | median 2.4, worst 2.8 | 257, 239, 236 | 1.00 |
| `cut-region`, 60 s | 6 | `01cf9ad` | 1.9, 2.1 | 7,302, 7,919 (target 10 s) | 1.00 |

- No request failed, no follower beneath a victim refused a read, and no snapshot was sent. Only a victim's own children moved.
- A cut region's backlog crossed the long link once: 1.00 times the stream. Around a head's stall, its region took up to 1.97 times the
  stream from outside, since the head fetches its own backlog afterwards.
- The rest of the cluster should slow by at most 20% when a region is cut off:

| p99 in ms, for the two cuts | Before | During | On healing |
|---|---|---|---|
| Writes | 73, 69 | 69, 69 | 72, 71 |
| Other regions' lag | 110, 77 | 110, 77 | 110, 78 |

Healing needs spare processors. In four cuts on a busy machine, two each at `c6c4103` and `ab4c9e7`, it took 7.8 to 9.6 s, and write p99 meanwhile
was 93, 260, 512 and 108 ms. During those cuts it was 71 to 99 ms.

### Starved machines

Twice at `a6e2385`, 63 nodes on four shared vCPUs were each stopped with `SIGSTOP` about every 0.7 s, for up to 0.7 s, under 2,000 writes/s.
Followers left a parent 38 and 44 times in the first 10 s, and 8 and 9 times in the next 30 s. No sync set changed.

### Small clusters

On a busy machine at commit `a89c151`, five times each:

```sh
cascade bench --nodes 12 --shards 86 --writes 2000 --reads 20000 --keys 10000 \
  --fault pause-follower,cut-follower,kill-follower --faults 5 --fault-hold 10s
```

No read failed or was too stale. Read p99.9 over the ten seconds was at worst 12.0, 6.6 and 7.2 ms. The victim received at
most 1.00, 1.46 and 1.06 times a healthy follower's bytes.

## Overload

On a 32-vCPU AMD EPYC VM whose processors and disk were shared with other work (load average 25 to 60). A single figure is one run.
Rates vary by up to a factor of two between runs. Figures that name no commit are from before release `7647529`. `STRAIN` stands for `go test -tags faults ./internal/lab/strain -v`.

### A crowd of clients

These ran on an idle machine with emulated delay and loss, and not on separate machines. Times are in milliseconds.

```sh
cascade bench --slice --workload murmur --keys 6000 --reads 100000 --clients N --secure --wan deploy/regions.json --warmup 10s --duration 12s
```

| At `b981b68` | 20 clients | 2,000 clients |
|---|---|---|
| The members' cores | 1.50, 1.46, 1.47 | 1.46, 1.51, 1.43 |
| Excess lag p99 | 3.2, 2.8, 3.8 | 3.5, 3.8, 2.5 |
| Read p99 | 2.2, 2.2, 2.6 | 3.1, 3.3, 2.6 |
| Write p99 beyond its round trips | 15.1, 15.6, 17.9 | 16.5, 16.0, 18.1 |

No request failed. The load does not count as held, because writes may take only 10 ms beyond their round trips.
With five times the writes for 20 s (`--burst-at 3s --burst-for 20s --burst-writes 16800`, at `27369d8`), 19,900, 20,900 and 20,900 writes a second
were answered. None failed and no sync set changed, but latency was over the limits until 7, 4 and 3 s after the burst.

Two tests hold 24 nodes to two cores, under 2,000 writes/s and 2,000 reads/s from 300 clients. They require that 99% of requests are answered within a
second again, 5 s after a stop. Two cores [are not always enough](bugs/crowd-on-scant-processors.md), so both are marked as expected to fail. A third test stops the primary on four cores, and must pass. Run them with `go test -tags faults ./internal/lab/strain -run Crowd -v`.

| Stop | Result |
|---|---|
| The primary, for 2 s | All were answered in time, in three runs at `b981b68`. |
| All three members, for 7 s | All were answered in time, in five runs on a shared machine. It stays marked as a [known bug](bugs/k34-crowd-after-members-stop.md) for slower ones. |

After a power loss, 24 nodes on three processors took writes again in 8.4, 9.5 and 8.5 s, and served 99% of 2,000 clients' requests within a second after 10, 11 and 10 s. Each client cost two handshakes.
The processors were about 80% busy before, with 1,000 writes/s and 3,000 reads/s under TLS, on a shared machine. [The journal](the-line.md) has the method.

### Five times the peak, through the Go client

Five nodes of 256 MiB on one core, 16 clients, 200-byte values. The peak is that of 4,096 requests in flight.
One run of `STRAIN -run GoClient -cpus 0 -flood-for 10s` at `01cf9ad`:

| Load | Peak/s | Offered/s | Answered/s | Most resident | Normal after | Lag p99 | Failovers |
|---|---|---|---|---|---|---|---|
| Writes | 24,000 | 122,000 | 26,000 | 145 MB | 0.3 s | 84 ms | 0 |
| Reads | 365,000 | 1,712,000 | 1,030,000 | 164 MB | 0.3 s | 59 ms | 0 |
| 10% writes | 211,000 | 1,056,000 | 414,000 | 191 MB | 0.3 s | 83 ms | 0 |

The clients did not fill the core at that peak of reads. Alone on the machine at `f6ec196`, it was 710,000, and 598,000 were answered of 3,214,000.
Clients that share the nodes' processors take time from them, so less is then answered.

### Through RESP

The same nodes on one core, with every connection on the primary and 100,000 keys. The flood is 1,000
connections with 256 commands in flight each. The peak is the better of 32 connections with 256, and 256 with 32.
Three runs, in which every `GET` was a quick one, of `STRAIN -run RESP -cpus 0 -flood-for 8s` at `01cf9ad`, in thousands answered a second:

| Load | Peak | Flood | Share, % | Most resident |
|---|---|---|---|---|
| `SET` | 14.2, 11.6, 18.3 | 16.5, 14.7, 19.7 | 116, 127, 107 | 188 MB |
| `GET` | 1,274, 1,110, 1,632 | 1,043, 1,227, 1,797 | 82, 111, 110 | 200 MB |
| 10% `SET` | 84, 85, 181 | 108, 86, 223 | 129, 101, 123 | 206 MB |
| `SET` after `CS.ORDER SHARD` | 34.9, 32.5, 44.0 | 21.8, 24.7, 13.8 | 62, 76, 31 | 212 MB |
| 10% `SET` after `CS.ORDER SHARD` | 77, 96, 72 | 83, 76, 85 | 109, 80, 119 | 230 MB |

**After `CS.ORDER SHARD` the aim of 80% is missed.** In nine runs with `-flood-for 30s -flood-order SHARD`, `SET`s kept 48 to 104% of their peak, with a median of 81, and the
mixed load 75 to 104%. An ordered pipeline has one write in flight, so a crowd slows itself. There was no failover, and another client's writes had a p99 of at most 113 ms in the three runs.

### Slow clients

With 500 clients that read or send 1 MiB values slowly, a node of 256 MiB had at most 157 MiB resident, 230 with full caches, and 191 on the Go client's port. Another Redis client
wrote and read such a value in a median of 61 to 69 ms, and in up to 2.6 s while the crowd arrived. `STRAIN -run Slow`

### One hot shard

| Case | The hot shard | Its neighbours' lag |
|---|---|---|
| Two cores: `cascade bench --addr A --writes 2000 --burst-writes 300000 --burst-for 10s --hot-shard` | 93,000 writes/s of the 156,000 that the generator could offer; normal 1 s after the end | p99 130 ms, no read refused |
| 80 MB/s, with 300 ms added to the followers' fsyncs: `STRAIN -run Hot`, four runs | Slowed to 29, 24, 27 and 23 MB/s, with no snapshot; normal 2, 1, 0 and 0 s after the end, the disks still slow | p99 451, 254, 105 and 97 ms, no read refused |

### Rebuilding

Sixteen shards of 1,000-byte values, half random, under 1,000 writes/s and 1,000 reads/s. No request failed, and each
node received the data 1.04 times. `STRAIN -run TestRebuild -data-mb 5000`, and `-data-mb 1000 -followers 6`.
The 5 GB rows are one run at `01cf9ad`, in which no node of 768 MiB had more than 567 MB resident.

| | |
|---|---|
| One wiped node, 5 GB | 25 s, 199 MB/s |
| Two at once, 5 GB | 31 s, 159 MB/s each |
| The same, the child started 3 s before its parent | 29 s |
| Six at once, 1 GB | 15 s, 67 MB/s each; write p99 51 ms meanwhile |
| Killed midway | It keeps its finished shards, and starts the unfinished ones again |
| Its donor killed, 5 GB | It fetches the last 12 shards from other nodes in 11 s |
| From a kill and restart until fresh, 5 GB | 0.2 s |

### Stalls and damage

`STRAIN -run 'Child|Tree|Diverged|Stall'`

| | |
|---|---|
| A child is paused, or pings and reads no feed, while 220 MB are written | Its parent goes from 74 to 76 MB, or 78 to 79. No sibling moves. The child is fresh 2 s after it reads again. |
| With the control store down, a parent is killed, or paused | Its child has a new parent in 1 ms, or 0.4 s. No request fails. |
| Every member's syncs take 150 ms more for 2 s, under 1,000 writes/s | Writes take up to 341 ms, and none is shed. |
| A follower's log contradicts its parent's | At the shard's next write it raises the alarm, refuses that shard's reads, and installs a snapshot. |

### Small and idle nodes

| | |
|---|---|
| 1.4 GB of data on nodes of 256 MiB, with the page cache [held to the rest](small-memory.md): `cascade bench --nodes 4 --shards 86 --memory 256MiB --workload murmur --keys 360000 --writes 4200 --reads 5250 --duration 25s`, four runs | Read p99 2.8, 4.6, 6.4 and 6.4 ms. At most 247 MiB resident, the bulk load included. 1.1 to 1.4 cores, against 0.9 to 1.0 with a tenth of the data. |
| An idle node with 86 shards, five nodes for five minutes | 19 to 22 MB resident on average, and 28 at most. 10 to 12 MB are its own, and the rest is the shared executable. 0.5 to 0.9% of a core. |

## Doubling and restarting

The aim is that a doubling fails no request, and raises p99 by at most half. The load is Plain: a million keys in 86 shards,
4,200 writes/s, and 5,000 reads/s for each of the first nodes. Every answer is checked. Each row is one run, from before release `7647529`.

```sh
go test ./internal/lab/bench/drill -run - -bench 'Doubling$/nodes=21|RollingRestart' -benchtime 1x -timeout 30m   # -drill.rate 16
go test ./internal/lab/bench/drill -run - -bench DoublingByHand -benchtime 1x -drill.addr HOST:PORT -drill.credentials DIR   # then start the new nodes
```

"Apart" is one AMD EPYC VM of 2 vCPUs for each node and one of 6 for the load, with TLS. Tunnels join them, which use the nodes'
processors and add about 2 ms to a round trip. "Together" is one such VM of 32 vCPUs with one disk.

| Change | Machines | Takes | Failed | Read p99 in ms: before, during, after | Write p99 in ms | Its rise |
|---|---|---|---|---|---|---|
| From 10 nodes to 20, with `--rate 4MiB` | Apart | 61 s | 0 | 4.89, 5.06, 5.04 | 7.98, 10.0, 8.75 | 26% |
| | | 62 s | 0 | 5.24, 5.39, 5.46 | 8.41, 10.5, 9.03 | 25% |
| | | 62 s | 0 | 5.41, 5.97, 5.48 | 8.18, 9.46, 8.88 | 16% |
| The same with `--rate 16MiB` | Apart | 41 s | 0 | 4.98, 5.29, 5.35 | 8.11, 10.0, 9.45 | 23% |
| | | 41 s | 0 | 5.75, 7.50, 7.29 | 8.63, 11.6, 10.4 | 34% |
| | | 26 s, perhaps cut short | 0 | 5.20, 5.69, 5.61 | 8.58, 11.4, 9.74 | 33% |
| From 21 nodes to 42, at the default | Together | 48 s | 0 | 1.32, 1.46, 1.29 | 4.64, 6.90, 5.01 | 49% |
| | | 53 s | 0 | 1.30, 1.33, 1.26 | 4.48, 5.52, 4.62 | 23% |
| | | 52 s | 0 | 1.35, 1.38, 1.32 | 4.81, 5.92, 4.92 | 23% |
| The same with `--rate 16MiB` | Together | 43 s | 0 | 1.30, 1.30, 1.24 | 4.47, 5.97, 4.58 | 34% |
| | On 18 cores | 44 s | 0 | 1.34, 7.29, 1.41 | 4.69, 15.7, 5.61 | 235% |
| Restarting 3 nodes | On 18 cores | 2 s | 0 | 1.18, 1.33, 1.30 | 4.42, 6.06, 4.88 | |
| Restarting 63 nodes | On 18 cores | 39 s | 0 | 1.43, 4.89, 4.42 | 17.3, 10.9, 10.5 | |

Shards this small are copied faster than they switch at 16MiB, so that rate is not sustained here. Doubling has not been timed across regions.

Doubling needs spare processors and disk. From 9 nodes to 18 on 8 vCPUs at 4MiB, write p99 went from 5.58 and 5.15 ms to 8.97 and 9.10, and
126 nodes fill the machine of 32. In one run from 21 nodes, other programs wrote 1 GB/s to the disk and syncs took seconds. Then 9,927 writes were refused as overloaded.

## Each operation

Milliseconds for one call at a time: the median, or the mean for removals. Rows have 100 bytes unless a size is given.
The cluster has five nodes and 16 shards on loopback, and both clients use the same follower. It ran before release `7647529`, on 12 cores of a
shared 32-core AMD EPYC with a load average near 45, where the same figure varies twofold between runs. The RESP column leaves out the
[ping to a neighbour](../docs/redis.md#how-fresh-a-read-is) that a quick read waits for, which adds about 0.25 ms on such a machine.

```sh
go test -run '^$' -bench Operations -benchtime 500ms .
```

| Operation | Go client | RESP, with go-redis and `READONLY` |
|---|---|---|
| Get: 1 B, 1 KiB, 64 KiB, 1 MiB | 0.10, 0.12, 0.24, 2.4 | 0.10, 0.12, 0.20, 1.3 |
| Get at age 0 | 0.86 | 0.95 |
| Put: 1 B, 1 KiB, 64 KiB, 1 MiB | 0.86, 1.4, 2.1, 12 | 1.3, 1.8, 3.2, 12 |
| Put, then get it; put, then take it from the feed | 1.8, 2.0 | 1.9, 1.9 |
| Delete, increment, compare-and-set, expire | 0.97, 0.90, 1.5, 1.5 | 1.2, 1.6, 1.9, 1.5 |
| A condition that fails | 0.47 | 2.0 |
| Multi-get in one shard: 1, 10, 1,000 keys | 0.10, 0.10, 1.4 | 0.05, 0.04, 0.78 |
| The same over all shards | 0.10, 0.09, 1.4 | 0.05, 0.06, 1.2 |
| Batch: 1, 10, 1,000 keys | 1.7, 1.7, 5.1 | 1.2, 2.4, 4.5 |
| The same with a condition on each | 1.2, 1.7, 5.4 | 1.7, 2.5, 6.5 |
| Scan: 10, 1,000, 100,000 rows | 0.11, 0.76, 78 | 0.08, 0.62, 64 |
| Scan backward: 10, 1,000 rows | 0.12, 0.57 | 0.11, 0.57 |
| Feed: 100,000 changes | 83 | 119 |
| Delete a tag of 10, 100,000 rows, until a scan finds none | 2.3, 17 | 3.4, 53 |
| 8, 1,000 gets in flight | 0.12, 3.0 | 0.10, 1.1 |
| 8, 1,000 puts in flight, over all shards | 0.83, 4.8 | 7.0, 990 |
| The same with `CS.SET` | | 6.2, 890 |

When 10 or 100,000 keys of one shard expire at once, the last is gone 40 or 685 ms after the last put. A RESP
pipeline [keeps its order across shards](../docs/redis.md#pipelines), and pays a commit for each change of shard.

## Cluster clients

These figures are from `d7ba5e5`, when replica reads did not yet wait for the primary, and every command to another node than the owner got `MOVED`.

Each client wrote and read back keys of every shard while the cluster doubled, and then an owner was killed. No request failed during the moves.
The pauses include a pass of 64 commands, which took about 0.25 s on a busy 32-vCPU machine. The figures span three runs, with and without replica reads, of
`go test -tags compat ./internal/server/resp -run ClusterClientsOutlive -v`.

| Client | Failed requests after the kill | Longest pause |
|---|---|---|
| redis-py 4.3 and 7.4 | 0 to 2 | 1.3 s |
| ioredis 6.2 | 0 | 0.4 s |
| go-redis 9.24 | 0 or 1 | 0.6 s if none fails. It can use up its attempts on the dead node before it has the new owners. |
| node-redis 6.4 | 2 or 3 | 6.3 s. It waits 5 s before it asks for new owners, unless you lower `topologyRefreshOnReconnectionAttemptStrategy`. |

These are medians in milliseconds for one ioredis client with TLS, in six emulated regions (one run). It sent 20 `SET`s and 20 `GET`s a second to random keys, without waiting for the replies.

| Client's region | A lone `SET` | Cluster client: `SET`, `GET` | Standalone, after `CS.ORDER SHARD` | Standalone, in the [default order](../docs/redis.md#pipelines) |
|---|---|---|---|---|
| The primaries' | 69 | 102, 106 | 105, 107 | 3,500 and growing |
| The farthest | 284 | 506, 509 | 516, 502 | 22,000 and growing |

## Large jobs on the state

These figures are from `98dd886`, with three nodes on a shared and very busy 32-vCPU AMD EPYC VM, so the times are rough. Cold means 400,000 rows in 4 shards,
160 MiB of `--memory`, and 1 ms added to each random read. The last column is the longest put and get of another client, in a shard of the job.

| Job | Result | Another client |
|---|---|---|
| 100,000 cold keys expire together | All are gone in 7.5 s. | 24 ms |
| A million keys of one shard expire in memory | All are gone in 6 s. | 76 ms |
| 4,200 cold writes a second with a lifetime | They take the same CPU as plain writes. | 65 ms |
| 20,000 cold conditional writes a second | The median is 9 ms, and the p99 37 ms. | 37 ms |
| One delete of 1,000 cold rows | It takes 66 ms. | 8 ms |
| A scan past a million deleted rows in memory | It takes about 1 ms. | 6 ms |
| 20,000 watched tags and 4,200 writes a second | The writes' p99 is 9 ms. | 17 ms |

```sh
go test ./internal/server/node -run '^$' -bench 'Cold|Expiry|ScanPast|TagWatchers' -benchtime 1x
```

## Imports and restores

An import of a million rows with 200-byte values took 3.5 to 4.6 s, and their export 1.1 to 1.3 s. Those are three runs at `13a3fee`, with three nodes on 12 cores of a busy AMD EPYC VM.

Before its first row, a restore gives the shards
their new positions. That took 3 s for 86 shards on six nodes, and 8 s for 256. At `5e34fef`, with six nodes on three cores, a small restore took 13 s into 256 shards and 192 s into 2,048.

## The slice and its peers

Servers and generator shared one machine of 32 processors. Times are in milliseconds. A busy primary then held every write for up to 3 ms.

### A messaging workload

These figures are of `cascade bench --slice --duration 20s --secure --workload murmur`, which has 100,000 users, TLS and tokens. Those of one region are from `01cf9ad`.

| | One region | Six, at `13911db` on another host, with `--wan deploy/regions.json` |
|---|---|---|
| Excess lag p99 | 2.74, 3.56, 4.04 | 2.21, 2.41, 3.65 |
| Excess lag p99.9 | 5.26, 6.88, 8.58 | 159, 69, 151 |
| Lag p50, with the distance | 0.60, 0.58, 0.54 | 38, 38, 39 |
| Lag p99, with the distance | 2.89, 3.73, 4.16 | 110, 110, 111 |
| Pairs later than 2 s | none | none |
| Read p99 | 3.34, 4.47, 2.58 | 1.77, 1.84, 3.16 |
| Read p99.9 | 5.44, 7.73, 4.87 | 2.68, 2.81, 5.39 |
| Write p99 | 9.60, 11.5, 44.5 | 69.6, 70.2, 72.2 |
| Server cores | 14.8, 14.0, 14.1 | 12.3, 13.3, 16.1 |
| Generator cores | 6.7, 6.7, 6.8 | 6.3, 6.3, 6.8 |
| MB a node | 332, 335, 338 | 345, 347, 347 |
| Load held | yes, no, no | yes, yes, no |

In six regions, delay and 0.1% loss were emulated, and the sync set's round trip is 62 ms. [The comparison of feeds](feeds.md) has figures under real loss.

This mix nearly fills the machine, so it depends on the host. With other work on the machine, three runs in six regions had excess lag p99 of
16, 16 and 148, and read p99 of 278, 9.9 and 1,193. Nearly all of that was the generator's own lateness.

### Against load

![Lag and latency against load](load-curve.svg)

Three runs of `scripts/load-curve.sh` at `229d778`. They last 8 s on 100,000 keys, so they see no compaction, and the servers may use any of
the 32 cores. Every load was held, but for one run at two slices. [The data](load-curve.csv) also has the cores.

### A far secondary

This shows what the second region costs a writer in the primary's own. It is of `cascade bench --nodes 18 --shards 86 --wan deploy/regions.json --keys 20000 --writes 4200 --reads 20000 --duration 5s`, at `f6ec196`:

| | Default | `--local-sync`, where a lost region can lose writes |
|---|---|---|
| Write p50 | 66.6, 66.7, 66.7 | 3.07, 3.10, 3.19 |
| Write p99 | 69.1, 69.2, 69.1 | 5.12, 5.13, 5.21 |
| Lag p99 | 110, 110, 110 | 111, 110, 111 |

### Beside other systems

These figures are of `go -C peers run .`, without TLS, at `01cf9ad` and for the peak at `229d778`.
Those builds had no forwarders, committed before a new primary had a third member, and answered quick Redis reads without a [ping to another host](../docs/protocol.md#r6-sighting).


The slice ran for 20 s at a time with servers on 16 cores. The search for the peak had those cores too.
The other cases had 9 cores for the servers and 9 for the generator, on a machine whose other 14 were busy.
[The method](../peers/README.md) gives each system's settings. The lead compares Cascade's median with the best peer's.

| | Cascade | Valkey | NATS | etcd | Lead |
|---|---|---|---|---|---|
| Slice: lag p99 | 2.11, 2.06, 1.84 | 1.19, 1.16, 1.20 | | | 0.58 |
| Slice: server cores | 8.5, 8.9, 7.5 | 7.5, 7.5, 7.5 | | | 0.88 |
| Slice: read p99 | 2.14, 2.21, 1.90 | 3.64, 3.33, 3.63 | | | 1.7 |
| Slice: write p99 | 6.4, 6.2, 6.1 | 18, 6.4, 7.0 | | | 1.1 |
| Most slices held | 1.68 | 1.68 | | | 1.0 |
| 256 writers, one shard: thousand writes/s | 182, 172, 160 | 70, 68, 66 | 44, 41, 39 | 40, 38, 37 | 2.5 |
| Their p99 | 4.3, 3.7, 4.0 | 7.9, 10, 11 | 14, 18, 17 | 13, 16, 15 | 2.5 |
| 256 writers, 86 shards: thousand writes/s | 126, 123, 120 | | | | 1.8 |
| Their p99 | 4.2, 3.8, 4.0 | | | | 2.6 |
| One writer, p50 | 0.51, 0.48, 0.49 | 0.77, 0.71, 0.74 | 1.04, 1.01, 1.05 | 0.90, 0.93, 0.87 | 1.5 |
| One core, Go protocol: thousand reads/s | 1,100, 1,570, 1,530 | 1,290, 1,230, 1,230 | | | 1.2 |
| One core, RESP after `READONLY`: thousand reads/s | 1,580, 1,880, 1,830 | | | | 1.5 |
| Write gap, leader killed | 22, 21, 11 | | 6,697, 7,192, 4,532 | 1,031, 1,235, 1,385 | 59 |
| Write gap, leader paused | 714, 709, 661 | | 5,193, 6,854, 6,142 | 1,635, 1,051, 1,483 | 2.1 |

- **Valkey is fresher on the slice, and a little cheaper.** It forwards a write before it confirms it, so its replicas usually have the write by the
  acknowledgement, and can also show one that is then lost. Cascade sends nothing to followers until it has committed.
- NATS does the same, and does not hold the slice. In separate runs its lag p99 was 210, 244 and 285 ms, on 15.6 cores.
- The peak moves with the host, since near it both systems are close to the limits on p99. On other hosts and builds it was 2.83, and 3.36 where Valkey held 2.38.
- The lead in writes depends on the machine. Where fsyncs and wake-ups were slower, it was 1.6, and 1.3 in p99.

### Aims that are missed

| Aim | Reached | What the profile shows |
|---|---|---|
| Half of Valkey's cores | 1.1 times | Waking for a frame of reads and answering it takes [40% of the cores](slice-cost.md#what-is-left), whatever the frame holds. Valkey pays for as many frames. |
| Twice its peak, and three slices | 1.0 to 1.4 times | Cores are left over. The tails rise first, with the [flushes, compactions and syncs](background-work.md) of 63 nodes on one disk. Valkey's replicas store nothing. |
| Three times the writes | 1.6 to 2.5 times | The primary's one lock is held [three quarters of the time](closed-loop-writes.md#what-is-left), and the largest part, applying, is a third of that. |
| Twice the reads on a core | 1.2 times | The kernel and cache misses take [57% of the core](slice-cost.md#a-saturated-follower). |
| Read p99 of 2 ms on the Murmur mix | 3.3 in one region, and 1.8 in six on another host | A read waits up to 0.9 ms for its frame. [Pages that come from the files](inboxes.md) take a fifth of a node, and the slice then fills the machine. |

## One group on 24 machines, at `4bf65133`

These figures are of 63 nodes on 24 machines of two cores. The load is the Murmur mix at the slice's rates, on 60,000 users, with a crowd of 2,000 clients and no gateway.
The primary's machine was 91% busy, and plain pings within a region had a p99 of 15 ms. No answer was wrong. [The journal](rig-runs.md) has the build, other runs, and a run of 20,000 clients.

| Event | Writes | Reads |
|---|---|---|
| None, for 50 s | 54 ms beyond their round trips at the median, and 210 ms at p99 | p99 of 29 ms, and excess lag p99 of 67 ms |
| The far secondary's machine pauses | A gap of 1.8 s | All served. Excess lag p99 was 358 ms over 14 s, since followers then apply the gap's writes at once. |
| The primary's machine loses power | A gap of 1.9 s | All served, with an excess lag p99 of 103 ms |
| 100,000 writes a second, for a minute | 9,100 a second were confirmed, 84% of them within a second. The rest were refused, after the first 4 s within a second. All were in time again 2 s later. | At least 99.9% served in each second |
| Every machine loses power, three times | Every shard is back 7 to 9 s after the restart. 99% are in time from 15, 16 and 15 s. | 99% served from 10, 9 and 15 s |

On machines that lost more time to their hosts, the same flood filled those of two regions. Their followers fell 10 s behind, up to a third of all reads were late or failed, and half of the confirmed writes were late. Gaps were 2.1 s there.

These faults ran once, with an earlier release on quicker machines.

| Event | Writes | Reads |
|---|---|---|
| A head's machine pauses | A gap of 0.5 s | All served, with an excess lag p99 of 56 ms |
| The primary's region hears nothing | A gap of 2.6 s outside it | Those inside it are refused after 5 s |
| The primary's region cannot send | A gap of 4.0 s outside it | The same |
| The members' two regions are cut from each other | A gap of 7.0 s | 99.98% served |

In two other runs, [homes](../docs/homes.md) changed the median write as follows, in milliseconds. With them, excess lag p99 was 60 ms.

| From | us-east | us-west | eu-west | eu-central | ap-northeast | ap-southeast |
|---|---|---|---|---|---|---|
| Without homes | 94 | 158 | 163 | 184 | 244 | 307 |
| At home | 82 | 85 | 38 | 49 | 81 | 88 |

## The slice and its reads, up to `f1b2a065`

Servers and generator shared one quiet machine of 32 vCPUs. Times are in milliseconds.

### Writes

At the slice's rate a write takes 2.6 to 3.1 ms at the median, of which about 1 ms is the wait for its [batch](batches.md). That is from `cascade bench --nodes 7 --shards 86 --writes 4200 --reads 2000`,
in the two runs of three whose host was not starved. [Scale](../docs/scale.md#one-group-on-24-machines) says what a write takes across regions.

These are thousands of durable writes a second on three nodes and 86 shards, from `go -C peers run . --systems cascade,valkey --case writes,deep-writes --duration 1s`. The runs with `--secure` are of an earlier build, and the host was contended in the second.

| Writes in flight | Cascade | Valkey 9.1, with `WAITAOF` |
|---|---|---|
| 256 | 70, 71, 73 | 50, 45, 48 |
| 4,096 | 215, 219, 232 | 173, 157, 176 |
| 256, with `--secure` | 61, 51, 52 | 47, 38, 40 |
| 4,096, with `--secure` | 187, 173, 164 | 80, 63, 60 |

A node's lock sets the rate of 4,096, so a group that needs more should have several `--sync-sets`. [The journal](applying-beside-the-steps.md#what-is-left) says where the time goes.

### Beside Valkey

These figures are of `go -C peers run . --systems cascade,valkey --case slice --keys 100000 --duration 6s --runs 1`, three times over. [The method](../peers/README.md) gives each system's settings.

| The slice | Cascade | Valkey 9.1 |
|---|---|---|
| Read p99 | 2.8, 2.1, 3.0 | 4.1, 3.7, 3.6 |
| Write p99 | 6.2, 5.3, 5.9 | 7.5, 6.8, 6.5 |
| Lag p50 | 0.8, 0.7, 0.8 | 0.3, 0.3, 0.3 |
| Lag p99 | 2.1, 2.1, 2.3 | 1.3, 1.2, 1.2 |
| Server cores | 8.9, 8.6, 9.1 | 7.4, 7.4, 7.5 |
| Load held | Three times | Three times |

Valkey is fresher because it forwards a write before it confirms it, so its replicas can show one that is then lost. [The journal](the-tail-of-lag.md) says where the lag and the time go.

### Under a crowd

This is the same command with `--clients 2000`. The host withheld some processor time during the first pair of runs.

| The slice with the crowd | Cascade | Valkey 9.1 |
|---|---|---|
| Read p99 | 5.5, 2.2, 1.8 | 2.0, 2.2, 2.6 |
| Write p99 | 20, 11, 8.3 | 8.3, 7.3, 8.1 |
| Lag p50 | 0.7, 0.6, 0.4 | 0.2, 0.2, 0.2 |
| Lag p99 | 4.9, 2.7, 2.2 | 0.8, 0.7, 0.9 |
| Server cores | 11.7, 11.8, 11.3 | 11.1, 11.1, 11.3 |
| Load held | Once | Three times |

### Failover in one region

This is the **write gap**, in which a shard confirms nothing. `cascade bench --slice --fault kill-primary,pause-primary` causes these faults, and each was caused twelve times.

| The primary is | Write gap |
|---|---|
| Killed | 69 to 88 |
| Paused | 730 to 900 |

### The cost of reads

This is the processor time that a read takes on the server that the client talks to, as a multiple of Valkey 9.1's in the same run. The command is `go -C peers run . --case costs --systems cascade,valkey --keys 200000 --beside 4200`,
and [its method](../peers/README.md#the-cost-of-reads) describes the traffic. So the keys get 4,200 writes a second meanwhile. The tables give the median and the range of three runs of a second, on a machine of 32 cores that ran four such clusters side by side. Its host was contended in two of the runs.

| Redis clients, 64 pipelined connections | `GET` | `MGET` of 20 | `HGETALL` of 10 | `ZREVRANGE` of 20 | `CS.SCAN` of 20 |
|---|---|---|---|---|---|
| Valkey, in µs | 1.4 | 16 | 5.1 | 6.4 | 7.8 |
| A node, after `READONLY` | 1.0 (1.0 to 1.4) | 1.1 (1.0 to 1.3) | 0.4 (0.3 to 0.4) | 1.4 (1.0 to 1.7) | 1.3 (1.1 to 1.6) |
| A node, linearizable | 1.7 (1.6 to 2.7) | | | | |
| A gateway | 1.2 (1.2 to 1.4) | 1.2 (1.2 to 1.4) | 0.6 (0.4 to 0.6) | 1.1 (1.0 to 1.3) | 1.6 (1.6 to 1.8) |
| Valkey with TLS, in µs | 2.0 | 25 | 5.5 | | |
| A node with TLS, after `READONLY` | 1.0 (0.7 to 1.0) | 1.0 (0.9 to 1.0) | 0.4 (0.4 to 0.6) | | |
| A node with TLS, linearizable | 2.7 (1.5 to 2.9) | | | | |
| A gateway with TLS | 1.1 (0.9 to 1.1) | 1.2 (1.1 to 1.5) | 0.5 (0.4 to 0.6) | | |

With eight connections a quick `GET` takes 1.8 (1.3 to 2.5). On a busy machine, one of 16 KiB took 2.6 (2.2 to 2.6), and 4.3 (3.6 to 4.9) with eight connections. The writes beside those are as large.
In an earlier build a pipeline with a `SET` for every seven `GET`s took 10 (9 to 11), since it waits for each write's commit, and Valkey does not sync.

| Go clients, 8 pipelined connections | 200 bytes | 16 KiB | 20 keys | Page of 20 |
|---|---|---|---|---|
| A node | 0.9 (0.7 to 1.1) | | 1.0 (1.0 to 1.5) | |
| A node, on a busy machine | | 1.5 (1.5 to 1.9) | | |
| A node, in an earlier build | | | | 1.1 (1.0 to 1.2) |
| A node with TLS, in earlier runs without writes | 1.0 | 0.8 | 0.9 | 1.1 |
| A gateway, in those runs | 2.0 | 2.4 | 2.5 | 1.6 |

| 1,000 thin connections, 200 bytes | Multiple |
|---|---|
| Valkey, which takes 37 to 62 µs | 1 |
| Go client | 1.1 (0.9 to 1.2) |
| Redis, after `READONLY` | 1.2 (1.2 to 1.4) |
| Redis, linearizable | 1.4 (1.3 to 1.7) |
| Redis, at a gateway | 1.1 (1.1 to 1.1) |

These are millions of reads a second with `--cores 6 --readings crowd/quick`, which gives Valkey six I/O threads. The node used at most 2.7 of its cores, so they are not its limit.

| 240 pipelined connections | A node, after `READONLY` | Valkey |
|---|---|---|
| `GET` | 1.8, 1.0, 1.5 | 1.4, 1.0, 1.2 |
| `HGETALL` of 10 | 2.3, 1.3, 1.3 | 0.25, 0.17, 0.21 |

A linearizable read also takes the other nodes one to three times as much again. When thin Redis connections bring a server over 2,000 requests a second, it reads them once a millisecond,
so that they share a ping or a round. A connection that sends one request right after another soon stops waiting for that. [The journal](cost-of-reads.md) has the profiles.
