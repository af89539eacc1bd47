# The control store: stamped values, our own choice of member, no lease

Measured on a shared 32-vCPU VM over loopback, with etcd 3.7.4, while other work ran.

## Comparing an epoch

A swap must test the stored epoch (S1). etcd compares a key's version, revisions or value.

- The key's version equals the epoch only until an operator's recovery skips epochs.
- Revisions would have to travel with every config, through the tree and to clients.
- The whole old value would have to come from the caller, byte for byte.

So a value starts with its epoch in 20 digits, and a swap asks that the value lies between that stamp
and the next. A comparison of a missing key's value is false, so a swap never creates a config.

Each swap is a nested transaction inside one that tests the cluster id. `checkTxnRequest` in etcd's
`v3rpc/key.go` gives a nested transaction the limit (128) less its parent's count, and
`checkIntervals` refuses a key that might be put twice. Hence 120 shards a transaction, and a repeated
shard goes in another. An etcd with default limits works.

| 86 swaps (`BenchmarkSwap`, three runs) | ms |
|---|---|
| One transaction | 7.6, 7.4, 9.1 |
| 86 transactions at once | 10.2, 8.8, 8.6 |

I expected a larger gain. With one member and a fast disk there is almost none, probably because etcd
shares an fsync among concurrent proposals. Batches stay because they are one message and not 86 on a
long link. Either way a swap is a small part of a failover.

## Choosing a member

Three member processes, one follower paused with SIGSTOP, then 12 reads in a row. One run.

| Client | Failed | Slowest |
|---|---|---|
| etcd's `clientv3` on all endpoints, 1 s timeout | 4 of 12 | 1.0 s |
| Ours, starting at the paused member | 0 of 12 | 0.25 s, then 2 ms |

etcd's client keeps sending every third call to the paused member. Ours keeps a connection to each,
prefers the one that connected first or has answered in its place, and also asks the next after 250 ms of silence. Sending a swap twice
is safe, because its result is what the store holds and not whether this attempt won.

With the leader paused instead, a swap landed after 1.46 s in each of three tries: one failed call of
1.2 s, and one hedge. etcd's election sets the floor, so its timeout stays at 1 s. A lone member uses
250 ms, and answered 0.11 to 0.21 s after its process started (four starts, one after `kill -9`).

An idle process that held only this client and an HTTP listener used 0.17 ms of CPU a second, and a
lone member with 63 of them 12 ms (one 11 s sample).

## Electing the planner

etcd's election recipe uses a lease, so after a crash the next planner waits for it to run out. Every
write of the planner is a compare-and-swap anyway, so the election only saves work. The planner
therefore runs on the Raft leader, and beside an outside etcd every planner runs.

It stores a draft of the layout, then the configs, then the layout. With the layout first, nodes would
find no config and have to ask again. Without the draft, a planner that resumed with more nodes would
make another plan than the one its configs came from.

From the last of 3,000 registrations until one watcher has the layout, with 4,096 configs made in
between, takes 0.17 to 0.22 s (`BenchmarkFirstLayout`, three runs). 3,000 watchers were not tried.

## History is bounded in bytes

The store first relied on etcd's compaction by revision, which keeps the last 10,000 and runs every five minutes.
Each stage of a move stores the whole layout. It was taken to be about 64 KiB at most, but that was with names like `n17`.
Stored bytes for 3,000 nodes and 16,384 shards, one plan each:

| Followers | Names like `n17` | 36 random letters, and real addresses |
|---|---|---|
| 60 | 38,257 | 220,262 |
| 0 | 181,804 | 1,450,363 |

10,000 layouts of 220 KB pass etcd's quota of 2 GiB. It then raises an alarm that only an operator can clear, and refuses
swaps, so no shard could fail over. This comes from reading etcd's source: no cluster was run that far.

- A larger quota or fewer revisions only moves the limit, since five minutes can bring 1,200 layouts.
- Compacting from the planner would also cover an outside etcd, but would drop the history of its other users.
- So the embedded leader looks once a second, and if 32 MiB are in use drops all that is over a second old. A watcher
  that is further behind reads afresh, as after any outage.

An outside etcd's limit on a request, 1.5 MiB, is just above the largest layout here. The planner used to retry such a
refusal in silence, and now logs it.

An emptied or restored store is the subject of [control-store-loss.md](control-store-loss.md).
