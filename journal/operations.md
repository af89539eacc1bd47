# Timing every operation, and the order of a pipeline

`BenchmarkOperations` times each operation through the Go client and RESP on a five-node cluster. Its table is
in [Figures of earlier builds](figures-of-earlier-builds.md#each-operation). The machine was shared (load average 40 to 65) and a figure varied twofold between runs, so only
larger gaps were chased. A gap here is an operation that costs far more than a neighbour that moves the same bytes.

| Gap, worst first | Neighbour | Before | After |
|---|---|---|---|
| 1,000 pipelined `CS.SET`s | 8 ms with `SET` | 291 ms | 11 ms |
| 100,000 keys of a shard expire | About 0.5 s to write them | 11.5 s | 0.7 s |
| 1,000 puts with conditions | 3.3 ms without, and 4.0 in the later run | 8.4 ms | 4.2 ms |
| Go multi-get of 1,000 keys | 0.7 ms through RESP | 2,051 allocations | 69 |

## Pipelined `CS.` writes

Each needs its own entry, since the reply is a position, and a lane had one request in flight.

| Option | Why not |
|---|---|
| Merge them into one entry | Two writes would have one position, and an entry has one request id. |
| Each names its predecessor's id, and all fly at once | Not built. Retries after a failover would arrive out of order and be refused in turn, and fencing one unknown write would release the next. |
| One request that holds a series | Chosen. |

The primary admits a series whole and logs every part, failures too, in one step. A failover keeps a prefix of a log, so
it keeps a prefix of the series. The router repeats the request as it would any write: the prefix is answered from its
receipts, and the rest follows in order. No state is kept for a connection. The ops stay in one flat list, so the checks
of size and access apply unchanged. The simulator checks the order under faults.

## Expiry

The cap of 1,000 keys a tick explained only 5 s. On disk, each tick's deletes leave 1,000 stale index rows in front of
the next due key, and a call stepped over 256 at most. It now also steps over as many as it last returned, and a node's
shards share 3,000 more keys a tick. The two changes were measured together. The cap stays because expiry runs inside a
step of the protocol.

## The two smaller gaps

Each condition searched all the effects before it. A batch now builds an index once it has more than 16.

The client copied each key and value into an allocation of its own. Small ones now share 4 KiB blocks. In three
alternating runs a multi-get took 1.03, 1.36 and 1.16 ms before, and 1.76, 1.03 and 0.93 after. So only the count of
allocations is shown to be better.

Left alone: 1,000 Go reads in flight take about 3 ms against RESP's 1, and a Go read of 1 MiB twice RESP's time.

## Order across shards

Lanes of different shards ran side by side. Could a client tell? One connection pipelined `SET a i`, `SET b i` in a loop,
while another on the same node read `b` and then `a`. It found `a` behind `b` 12 times in 6,633 and 8 in 9,908, and in two
later runs never. That breaks the common pattern of writing a value and then a pointer to it.

| Option | `redis-cli --pipe`, writes/s, 100 B | 32 KiB | Reads out of order |
|---|---|---|---|
| Side by side | 59,000 to 78,000 | 1,021 to 1,263 | 20 in 31,940 |
| Always in order | 807 to 1,061 | 595 to 637 | 0 in 6,342 |
| In order up to 8 stretches | 36,000 to 74,000 | 510 to 547 | 0 in 4,785 |
| The same, and up to 64 KiB | 74,000 to 78,000 | 1,148 to 1,254 | 0 in 4,228 |

Two or four runs each, of 5,000 and 1,000 keys over 16 shards. The first two rows are `maxOrderedStretches` set to 1 and
8,192. Full order needs a commit for each change of shard, or transactions across shards, and is seventy times slower.
The last row was chosen. The third missed that only eight large values fit the read buffer, so a bulk load looked short.

The rule is stated in commands in flight, because a window is always a subset of those, however TCP cuts the bytes. Its
price is that eight independent writes take eight commits: 8 to 16 ms here against 1.4 through the Go client.
The limit of eight was [later removed](pipeline-order.md).

## A position in the future

It was answered `BEHIND` only after the 4.5 s timeout, since any one copy might just be late. But a position that a
client holds committed before its read arrived. So a copy that has a proof from after the arrival, and still lacks the
position, knows that no copy should have it. Its refusal says so and ends the call, after 0.8 s. Refusing at the first
such proof would be quicker, but would take away the brief wait that a read is promised.

The shortcut for a position far ahead had two holes. It fired only if the primary was not asked first. And on a new
connection, whose age is near zero, every copy answered `STALE` without waiting for a proof. It now takes 2 ms.

## Locating from far away

`locate` has two seconds. With TLS the seed takes four round trips, and the shard's nodes four more. Through a tunnel
that delayed every packet, the command printed an empty primary with exit code 0 from 215 ms away, since it stopped at 1.7 s.

| Option | Why, or why not |
|---|---|
| The seed asks the others | It saves nothing if the seed's own connections are cold, and a seed that is cut off would report a healthy shard as silent. |
| The first request goes with the greeting | It saves two trips, but is sent before a wire version is agreed. |
| Always wait 1.9 s | A busy machine may need more than the rest to start the process. |
| **Wait 1.5 s, or up to 1.9 s if the seed was slow** | Whole answers took 1.76 s from 215 ms away, and 1.88 s from 230 ms. Beyond that it fails, and names `--timeout`. |
