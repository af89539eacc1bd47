# Figures of single features

These runs stood in the manual at `f1b2a065`. Each was made when its feature was built, and none has been repeated since.

## Collections beside Valkey

These are three runs of one second of `go -C peers run . --case collections`, with the servers on 16 cores of a quiet machine. [Its README](../peers/README.md#collections) has the method.

| Measure | Cascade | Valkey |
|---|---|---|
| `HGETALL` of 10 fields, in µs of a follower's processor time | 4.3 to 5.0 | 3.0 to 3.3 |
| The newest 20 of a sorted set of 100, unchanged since the last such read, in µs | 4.3 to 5.4 | 2.3 to 2.7 |
| The same of a million, in µs | 3.8 to 4.2 | 2.1 |
| Durable `HINCRBY` on one key, in thousands a second | 78 to 82 | 63 to 69 |
| The same on 2,000 keys | 69 to 73 | 47 to 68 |
| `ZADD` with a trim on one sorted set of 100, in thousands a second | 37 to 40 | 35 to 39 |
| The same on 2,000 such sets | 29 to 31 | 27 to 35 |
| The same on one set of a million | 29 to 34 | 43 to 50 |

The aims were reads as cheap as Valkey's, and twice its writes. Both are missed. [The journal](collections-commands.md) has the reasons for this design.
The table is from before [a change to the Go client](write-stages.md) that speeds up many concurrent writers. That entry also says what limits each row.

## Lists beside Valkey

These are three runs on a quiet machine, with the servers on 16 cores and 256 clients. Valkey 9.1 confirms each write with `WAITAOF`. The command is `go -C peers run . --case queue,collections --readings 'lrange|lpush'`, and [its README](../peers/README.md) has the method.

| Measure | Cascade | Valkey |
|---|---|---|
| Jobs through `LPUSH` and `BRPOP` at a gateway, in thousands a second | 20.5 to 22.9 | 11.3 to 14.3 |
| `LPUSH` with `LTRIM` from Go on one list of 100, in thousands a second | 58 to 64 | 47 to 55 |
| The same on one list of a million | 54 to 60 | 42 to 49 |
| The same on 2,000 lists of 100 | 49 to 56 | 45 to 53 |
| `LRANGE` of 20 from 100 that have not changed, in µs of a follower's processor time | 3.8 to 4.7 | 2.0 to 3.3 |
| The same from a million | 3.5 | 1.9 to 2.3 |

The aims were twice Valkey's writes, and reads as cheap as its. Both are missed. [The journal](lists.md#speed) says where the time goes.

## Scripts

With 256 clients, a limiter's script on one key ran 33,000 times a second through a gateway. That is 1.4 to 1.55 times the rate of Valkey 9.1 with `WAITAOF`, in six runs of 3 s on one machine.
A call took the servers 180 µs of processor time in all, against Valkey's 50. The command is `go -C peers run . --case limiter --systems cascade,valkey --duration 3s`.

## Notifications

A server or Go client reads each shard once for all its subscribers, which costs one request every 0.8 s for an idle shard. With 100,000 channels in 1,024 shards, that took 5% of a core in the gateway and nodes together.

Valkey 9.1 keeps no message, and Cascade fsyncs each on three nodes. Valkey, four nodes, a gateway and the clients shared two cores of a very busy machine, for one run.
Messages have 100 bytes unless the row says otherwise, and are timed until the last subscriber has them.

| Milliseconds | Valkey | A follower | A gateway |
|---|---|---|---|
| Subscribing to one channel, and `RESET` | 0.11 | 0.89 | 0.97 |
| The same for 100,000 | 510 | 670 | 730 |
| One message | 0.11 | 2.0 | 2.1 |
| The same, to a connection with 100,000 channels | 0.09 | 2.1 | 2.3 |
| A pipeline of 10,000 | 22 | 95 | 170 |
| One message to 1,000 subscribers | 15 | 19 | 32 |
| 1,000 messages to 100 subscribers | 63 | 35 | 58 |
| One message of 1 MiB | 2.3 | 40 | 64 |

```sh
go test -tags compat ./internal/server/resp -run '^$' -bench Notifications
```

## Caching in the client

This is how much later than a follower's own copy a cache learns of a write, in milliseconds. Four nodes, a gateway and the clients shared two cores of a busy machine, with no other load, for one run.

| | Median | p99 |
|---|---|---|
| A client of that follower | 0.03 | 0.36 |
| A client of a gateway | 0.13 | 0.41 |

```sh
go test -tags compat ./internal/server/resp -run '^$' -bench Invalidation -benchtime 1500x
```

## Listing keys

Valkey 9.1, four nodes with 16 shards, a gateway and go-redis shared two cores of a very busy machine, for one run. The values have one byte, and all data was in memory.

| Milliseconds | Valkey | A follower | A gateway |
|---|---|---|---|
| All of 1,000 keys | 0.35 | 9.4 | 12 |
| All of a million, with `COUNT 1000` | 950 | 1,150 | 1,370 |
| The two among them that match a pattern | 810 | 370 | 390 |
| A page of 10 from a million | 0.07 | 0.35 | 0.45 |
| `DBSIZE` of 1,000 | 0.05 | 1.1 | 1.8 |
| `DBSIZE` of a million | 0.04 | 115 | 210 |

```sh
go test -tags compat ./internal/server/resp -run '^$' -bench Keyspace
```

## A gateway in six regions

These figures are from 18 nodes in six emulated regions, all on three cores of a busy machine. `BenchmarkFromEachRegion` takes the first two rows, with go-redis on its defaults.

| Median, by region | Through a gateway | The Go client, straight to the nodes |
|---|---|---|
| A read | 0.30 to 0.38 ms | 0.11 to 0.14 ms |
| Writes, nearest to farthest | 82 to 293 ms for a pipeline of 200 | 70 to 286 ms for one |

One ioredis connection in the farthest region, shared by 10 writes and 50 reads a second, got its reads in 247 ms at the median and about 500 ms at the 99th percentile. They wait for the replies to earlier writes.
There, 200 `SET`s sent at once without a pipeline took 307 ms, and one alone 291 ms.

`cascade verify --scenario gateway-followers` ran 1.7 million operations in two runs, through 112 kills, freezes, stops and drains of followers. No connection to a gateway closed, and no plain `INCR` failed or counted twice.

[Performance](../docs/performance.md#the-cost-of-reads) has the gateway's processor time for a read. That holds for any quick read with no other command of its connection under way. The reads of all connections then share one request for each shard, and a key that several ask for is read once. Other reads cost several times as much.

## Gateways in front of 47 groups

For example, 2.5 million reads a second in a region of 47 groups take 40 gateways. They form three classes, and a frame then answers six to ten reads.

These figures are of three gateways, one in each class, with 62,500 reads a second each. The 47 groups had five followers each, and all shared 32 virtual processors of an AMD EPYC, without TLS. Each column is a run of 6 s.

| | 1 | 2 | 3 |
|---|---|---|---|
| Packets to the nodes, for each read | 0.161 | 0.144 | 0.099 |
| A follower's reads, over the mean of its group | 0.86 to 1.18 | 0.83 to 1.21 | 0.92 to 1.09 |
| The same, over the mean of all groups | 0.75 to 1.47 | 0.74 to 1.31 | 0.71 to 1.49 |
| Reads that were merged | 24% | 25% | 27% |
| A gateway's cores | 2.2 | 2.2 | 1.7 |
| Read p50 and p99, in ms | 4.3, 13.5 | 4.3, 13.9 | 3.8, 9.1 |

Groups differ because a few keys are hot. The cluster was `cascade dev --nodes 376 --followers 5 --shards 1034`. The load was
`cascade bench --via GATEWAYS --clients 6 --crowd-only --keys 500000 --reads 187500 --writes 300`. Packets are from `ss`, and the other counts from the metrics.
A machine that stalls adds hedges: three runs with TLS, whose read p99 was over 0.1 s, took 0.17 to 0.18 packets.

## Cluster clients whose server dies

Each of these had two or three gateways, and its own was killed or paused. None used a second gateway while its first one worked.

| Library | After a kill or a planned stop | While the machine is silent |
|---|---|---|
| ioredis 4.31, 5.11 and 6.2 | It moves on within a second. | It [waits](bugs/silent-owner-keeps-cluster-clients.md), unless you pass `redisOptions: { socketTimeout: 6000 }`. Version 6.2 then moved on after 6 s. |
| redis-py 7.4 | It moves on within a second with `dynamic_startup_nodes=False`. Without that it [forgets the other addresses](bugs/only-owner-strands-cluster-client.md), and fails until its server is back. | With that setting, it moves on after its `socket_timeout`. |
| go-redis 9.24 | It moves on in about a second, and fails a request. | It had not moved on after 35 s. |
| Valkey GLIDE 2.6 | It moves on within a second, and fails a few requests. **Give it at most two addresses.** With three it waits for their maps to agree, and often fails to start. | It had not moved on after 35 s. |
| node-redis 6.4 | It moves on after 6 s, and fails a few requests. | It had not moved on after 35 s. |
| node-redis 4.7 and redis-py 4.3 | They wait until their server is back. | They wait. |

## Single faults

[Performance](../docs/performance.md#failover-in-one-region) times the death of a primary under full load, and [Scale](../docs/scale.md#one-group-on-24-machines) the loss of a machine, a region or all power.
The faults below were each caused three times in one run, on nine nodes in one region. The nodes and the load shared one core of a busy AMD EPYC virtual machine.
[Benchmarking](../internal/lab/bench/README.md#faults) defines the faults and the figures.

```sh
cascade bench --nodes 9 --shards 16 --keys 5000 --writes 300 --reads 2000 --faults 3 --fault NAME,NAME,...
```

| Fault | What was timed | Median, ms | Worst, ms |
|---|---|---|---|
| `terminate-primary` | The write gap | 60 | 79 |
| `cut-primary` | The write gap | 877 | 898 |
| `slow-secondary` | Until three other members serve | 1,434 | 1,459 |
| `slow-primary-disk` | Until three other members serve | 1,477 | 1,545 |
| `stall-head` | The greatest excess lag beneath it | 68 | 108 |
| `slow-parent` | The greatest excess lag beneath it | 51 | 84 |
| `kill-follower` | From its restart until it is fresh | 1,006 | 1,201 |
| `pause-follower` | From the end of the pause until it is fresh | 260 | 267 |
| `cut-follower` | From the end of the cut until it is fresh | 434 | 438 |

No request failed, no answer was wrong, and no snapshot was sent. The journal has such drills [on 63 nodes, for earlier builds](figures-of-earlier-builds.md#drills).

## Checks on separate machines

[One group on 24 busy machines](../docs/scale.md#one-group-on-24-machines) ran under 2,000 clients, through pauses and losses of power. In three runs, six recorders made 1.4 million operations, and every check of safety passed.
**After a loss of all power, the last shard missed the 10 s of P5 by up to 2 s.** Single sessions of the recorders went up to 45 s without a write then, which is not explained.

[At full size](full-size.md) every check of safety passed too, but **some groups broke the 10 s of P5.** That happened after a power loss, in cuts of a region, and with no fault where a primary's machine was full.

An earlier build also broke it when one sync set lost power, and when two members lost their disks. [Those two faults](checks-of-earlier-builds.md#on-separate-machines-under-a-crowd) have since run only on one machine.

## Checks on one machine

CI plays every scenario, and the stories of the [simulator](../docs/testing.md#the-simulator). [A separate checker](final-check-of-the-fixes.md) judged 1.6 million operations under faults. It found two writes undone and one stop of over 10 s, which match [known issues](../docs/known-issues.md).
On separate machines, a build that skips the log's fsync [fails the checks](real-machines.md#does-the-test-see-a-missing-fsync) after a power loss, as it should.

## Backup and restore

This is 500 MB in one group of nine nodes and 86 shards, with rows of 150 bytes and an emulated round trip of 70 ms. The nodes and the command shared a quiet AMD EPYC VM of 32 cores.
The rates count keys and values, until every copy has them. The restore's leaves out the 15 s that it took to begin.

| Three runs | MB/s | CPU-seconds a GB, in the command | On the busiest node |
|---|---|---|---|
| Backup | 83, 85, 82 | 11 to 12 | 4 |
| Restore | 29.2, 28.6, 29.3 | 14 | 47 to 50 |

4 TB in an hour takes 24 MB/s from each of 48 groups. By these figures, a restore then needs a third of a core for each group's command, and 1.2 cores on its busiest node. A group of 63 nodes has not been run.
A restore's rows travel down the trees uncompressed, so a node sends them once to each of its children.

```sh
go test ./internal/admin/backup -run '^$' -v -bench Group -benchtime 1x -bench.mb 500 -bench.nodes 9 -bench.trip 70ms
```

Before its first row, a restore gives each shard its new positions. That takes seconds for a few hundred shards, and can take minutes for thousands.
The journal has those times, and the speed of `import` and `export`, [on earlier builds](figures-of-earlier-builds.md#imports-and-restores).

## The stream of changes

Six nodes, the load and the stream each had processors of their own on one machine of 32 cores. Each row is three runs of two turns. Lag runs from a line's `time_ms` until it is read.

| Load | The stream's cores | Lag, p99 | The nodes' cores, without and with it |
|---|---|---|---|
| 105,000 writes a second in 256 shards | 0.3 | 0.3 s | 5.1 to 6.5, and 4.9 to 5.5 |
| 4,200 writes and 315,000 reads a second in 86 shards | 0.05 at most | 0.25 to 0.31 s | 1.6 to 1.9, and 1.5 to 2.0 |

The first row leaves out a run, and the second includes three turns, in which a busy host kept the load from its rate. `scripts/measure-changes.sh` makes these runs.

## An import from Redis

The source, three nodes with four shards and the import shared two cores of a very busy machine, for one run. The import's times include its check, and the 3 s that [every import](../docs/backup.md) first waits.

| Seconds | A Valkey 9.1 replica | `cascade import` |
|---|---|---|
| 1,000 strings of 80 bytes | 0.9 | 3.1 |
| A million of them | 2.8 | 19 |
| 100,000 hashes of 10 fields | 0.9 | 9.7 |
| One sorted set of a million | 1.2 | 27 |

```sh
go test -tags compat ./internal/admin/migrate -run '^$' -bench . -benchtime 1x
```

With four nodes on those cores, and `valkey-benchmark -t set,incr,hset,zadd -r 100000` on the source, the lag was at most 0.1 s at 5,000 writes a second, and 3.2 s at 19,000 to 30,000.
From the interrupt to the exit took 4.3 s, with a sorted set of a million among the keys to check.

## A greedy service

A small service made 500 writes a second through the same gateway as a large one. All processes shared 12 cores, for three runs, of which two were on a busy host.

| The large service | The small one's p99 in each run, in ms | Its failed writes |
|---|---|---|
| Keeps to its limit of 5,000 a second | 4.9, 4.7, 13 | None |
| Offers ten times that | 5.1, 5.2, 22 | None |
| Has no limit, and floods the cluster | 219, 446, 348 | None |
| Does that under the small one's token | 936, 1,515, 906 | 0 to 48% |

```sh
go test ./internal/net/auth -run '^$' -bench Greedy -benchtime 1x
```

## The loss of a zone

Nine losses of a zone stopped writes for 1.0 to 1.7 s, and no request failed. The longest include the election of a control leader, which can take 2 s by itself.
The command was `cascade bench --nodes 18 --zones 3 --shards 86 --writes 4200 --reads 50000 --fault lose-zone --faults 9`, on ten processors of an AMD EPYC virtual machine.

## Roles by load

In ten runs, twelve processes began to spin on the primary's two processors, in a group of 45 nodes that kept three such pairs 90% busy. The seats moved once each time, within 8 s, and no request failed.
Write p99 beyond the round trips was then 104 to 216 ms, against 80 ms with no spinning, since the other two pairs were then full. [The journal](roles-by-load.md) has the method, and a calm run in which the seats moved once.

## More followers in one region

When one region's followers went from three to six in each of two groups, none of 3.5 million requests failed. That was one run of `go test ./internal/lab/bench/drill -run - -bench RegionDoubling -benchtime 1x` on seven busy processors, where copying raised the reads' p99 from 6 to 97 ms.

## A doubling and a rolling restart

These commands measure a doubling and a rolling restart under checked load. The journal has their results [on an earlier build](figures-of-earlier-builds.md#doubling-and-restarting), in one region.

```sh
go test ./internal/lab/bench/drill -run - -bench 'Doubling$/nodes=21|RollingRestart' -benchtime 1x -timeout 30m   # -drill.rate 16
go test ./internal/lab/bench/drill -run - -bench DoublingByHand -benchtime 1x -drill.addr HOST:PORT -drill.credentials DIR   # then start the new nodes
```

## The dashboard

Measured on a shared 32-core AMD EPYC machine:

| Cost | Figure | Command |
|---|---|---|
| Measuring one read | 5 ns, or 7 ns while somebody watches | `go test -run - -bench Read -cpu 1 ./internal/cluster/meter` |
| One overview of 3,000 synthetic nodes and 4,096 shards | 0.6 s on two cores; 10 MB gathered, 11 KB to each viewer | `go test -run - -bench Look -cpu 2 ./internal/server/dashboard` |

## Request ids

With the default, a primary sustains 22,000 writes/s before request ids slow it, if every write comes from a new client (`go test ./internal/protocol/writes -run SeldomWriters -v`).
From busy clients it sustains about 135,000, and any rate for the first 16 million writes. Those two figures are computed from the sizes above.

A new member that takes over serves reads at once, but takes no write until it has indexed the last three minutes of request ids. That takes about 0.35 s of one processor for each million writes (`go test ./internal/protocol/syncset -bench IndexOfAShard`). A restarted member takes new writes after 0.1 s for each million, and does that work while its recovery waits for others. Repeats of older writes, and checks for a lost `WATCH`, wait for the whole index.

## The state

One million keys with 200-byte values in 86 shards; three runs with `GOMAXPROCS=2` on a shared 32-vCPU AMD EPYC VM.

| | |
|---|---|
| CPU a write with flushes, compactions and collections, Zipf 0.99 | 2.5-4.4 µs, of which 0.8-0.9 µs in `Apply` |
| The same, Zipf 0.8 | 4.1-5.5 µs |
| Get, Zipf 0.99, cache misses included | 0.24-0.28 µs |
| Newest 20 rows of a tag, Zipf 0.99 | 3.8-3.9 µs |
| Snapshot over loopback, disk to disk | 180-190 MB/s |

```sh
export CGO_ENABLED=0
go test ./internal/storage/state -run '^$' -cpu 2 -bench Apply -benchtime 2000000x
go test ./internal/storage/state -run '^$' -cpu 2 -bench 'Get|Scan' -benchtime 300000x
go test ./internal/storage/transfer -run '^$' -cpu 2 -bench Fetch -benchtime 3x
```

## Data beyond memory

This run gives one group ten times as much data as memory, and harms it under a checked Murmur load. Start one control member with `--nodes 4 --shards 16`, and four servers with `--nodes 4 --machines 4 -- --memory 320MiB`,
as [Benchmarking](../internal/lab/bench/README.md#starting-a-test-cluster) describes. Then:

```sh
cascade bench --addr $SERVER:7016 --credentials cascade-credentials/clients/read-write \
    --workload murmur --keys 2400000 --writes 1000 --reads 5000 --duration 8m --interval 10s

scripts/beyond-memory.sh ballast 200                    # on each server, once the timeline has begun
scripts/beyond-memory.sh watch results/m0.pid           # on each server
scripts/beyond-memory.sh kill results/m0.pid            # on the primary's, a minute later
scripts/beyond-memory.sh wipe results/m3.pid            # on the follower's, another minute later
```

The ballast leaves a machine 200 MiB for its page cache, so use it only on machines that run nothing else. Elsewhere, `evict` keeps the node's files out of the page cache.

On four virtual machines of two cores, with 9 GiB of data and about 500 MiB of memory each, six minutes of this gave no wrong answer and no failed request. Read p99 was 15 ms, and the rebuild took 85 s.
In three rebuilds of 80 s [on one machine](beyond-memory.md#the-peaks-came-from-the-client), read p99 mostly rose from 4 ms to between 4 and 7 ms, and in the worst 2 s to between 32 and 58 ms.
On the four machines it reached 0.54 s with an earlier client, and has not been measured since.
