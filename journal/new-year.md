# New Year on one machine

**Question.** Does one group take five times its peak, 21,000 writes a second, for ten minutes, while a region is cut off for five? The log's length and the memory for request ids were the likely limits.

## Request ids were the limit

A write from a client that writes seldom takes about 38 bytes for 210 s, so the surge needs 160 MiB of a budget of 192. But writes were slowed from half of the budget on, to the rate that would fill the other half in a receipt's life.
That rule takes everything held for new, which is true only of a sudden flood. A crowd of 2,000 had hidden it: each of those writes a shard several times in 30 s, and such ids share their memory.

These are the shares that are shed in ten minutes, in a model of the primary's index and budget at a hundredth of their size. Every write has a new client.

| | 21,000 a second | 23,000 | 30,000 | 60,000 |
|---|---|---|---|---|
| Slowed from half of the budget | 36% | 39% | 51% | 75% |
| Slowed once that rate would just fill the budget, counting the buckets that go meanwhile | 1.3% | 7% | 22% | 61% |
| **And a closed bucket gives back its spare slots and bytes** | 0 | 0.6% | 19% | 58% |

A sudden flood is still slowed at half, since nothing is about to go. The first version gave it a sixteenth more, which a test of large replies found.
The price is that the budget is really used. A flood on top of a steady load passed it by 5% for a moment, when a table doubled.

| Other options | Why not |
|---|---|
| A larger share of `--memory` | The shares already add up to the whole. |
| Sort a closed bucket, and drop its slots | By estimate 23 bytes a write. But all shards close their buckets together, and sorting would hold the lock for about 60 ms. Not built. |
| A filter for old buckets, with the disk behind it | 4 bytes a write, but a dozen false alarms a second would each read a bucket. Not built. |
| Pack a run into 24 bytes in place of 28 | A tenth more, for limits on a bucket that a hot shard would meet. Not built. |

## The run

```sh
cascade bench --nodes 5 --regions 3 --shards 86 --wan deploy/regions.json --writes 21000 --reads 3000 --clients 1000 \
    --value-bytes 16 --keys 100000 --warmup 150s --fault cut-region --faults 1 --fault-hold 300s --dir DIR --base-port PORT
cascade backup ARCHIVE --follow --addr 127.0.0.1:$((PORT + 16))
```

It ran on seven processors of a busy machine. The disk allowed only five nodes and small values. The limit on open files allowed no large crowd, so the bench was changed to give each client 64 senders' ids in turn (branch `slice-trials`).

| | Nine minutes | Ten, with `--warmup 215s` and a later build |
|---|---|---|
| Failed or shed writes; wrong answers | 0; 0 | 0; 0 |
| Longest write gap | 169 ms | 136 ms |
| Snapshots | 0 | 0 |
| The region is fresh after healing, with 6.3 million entries to fetch | 80 s | 77 s |
| Write p99 before, during and on healing | 141, 278 and 179 ms | 166, 159 and 152 ms |
| The others' lag p99, likewise | 85, 92 and 79 ms | 89, 82 and 84 ms |
| The archive, by `restore --check` | Whole | Whole |
| A member's resident memory; all folders with the archive | 500 MB; 7.6 GB | 500 MB; 8.5 GB |

The log was no limit here. Murmur's entries are about twice as long, so five minutes take about 1.5 GB. Retired segments get an eighth of the free disk, so a donor needs about 12 GB free.
The readers of the lost region stopped, and did not move to another. That part, and 63 nodes, need separate machines.
