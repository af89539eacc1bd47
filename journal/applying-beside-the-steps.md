# A primary's lock holds less

**Problem.** A primary gained nothing from a second core, since all of a write ran under its one lock: 7.5 µs on a busy machine, of which a quarter was applying. An entry of 30,000 members held every member's lock for 58 ms.
The aims are 2.5 times Valkey's durable writes on 86 shards with 256 in flight, and 2 times with 4,096. **Both are missed,** except the second with TLS, which halves Valkey's rate. [The manual](../docs/performance.md#writes) has the figures.

## The design

A step that has committed 24 entries of its sync sets, or 64 KiB of one shard, hands them to one goroutine, which applies them and then publishes the position and the proof.
The copy counts them as unapplied until a later step finds them done. So the primary's overlay still hides them, and evaluation needs no new rule: [workers](work-outside-the-lock.md) already read a state that moves.

| Other designs | Why not |
|---|---|
| The step locks the shard, and hands that lock to a goroutine | [Tried before](write-rate.md). The next lookup waits for it under the node's lock. |
| A queue inside the state, which every other call drains first | The same for conditional writes, and the simulator would not run it. |
| A further step publishes what was applied | It touches every copy once more, and readers wait for the lock. |

Half of the simulator's random runs hand over every entry, to an applier that is up to 100 ms behind. **Its first run found a wrong answer.** A copy that rests goes by a shared date until it is next published.
I had put that off with the entries, so the date moved on and spoke for entries that were not applied. Such a copy now publishes its old date in the step itself.

## What each change gains

These are thousands of writes a second on 86 shards, in three runs of 1.5 s of `peers` on a quiet machine of 32 vCPUs. Each row adds to the last one that was kept.

| Change | 256 in flight | 4,096 | Kept |
|---|---|---|---|
| Valkey | 45, 44, 43 | 148, 166, 178 | |
| Before | 55, 65, 66 | 147, 154, 163 | |
| Postmarks and unapplied ids leave Go's maps, and a write's bookkeeping is made before its step | 69, 60, 67 | 171, 135, 173 | Yes |
| Entries are applied beside the steps | 65, 65, 71 | 181, 204, 209 | Yes |
| Each 16 writes prefetch their shards and values | 59, 66, 73 | 178, 206, 196 | No |
| Frames of 1 KiB or more leave after the unlock | 67, 68, 68 | 202, 220, 216 | Yes |
| So do large sets of answers | 68, 71, 69 | 227, 238, 209 | Yes |
| In its place: one goroutine takes up to eight steps in a row, to keep their memory on one core | 71, 76, 68 | 215, 239, 208 | No |
| In its place: `GOMAXPROCS=8` | 66, 77, 69 | 199, 224, 197 | No |

The rows after the prefetching still had it. With one client in place of eight, 4,096 writes in flight made 147, 151 and 137, since that client runs every callback on one goroutine.
In a later set on a contended host, letting a batch of 24 skip the wait for the last sync made 76, 28 and 70 with 256 in flight, against 71, 52 and 59. It was not kept.

`ZUNIONSTORE` of 30,000 members ran about 20 times in 5 s, on five busy cores. Before, each member had 14 to 18 steps of over 33 ms. Now the secondaries have none over 16 ms, and the primary had 0 and 2 over 33 ms.
The slowest write of another shard went from 96 and 121 ms to 54 and 61, but as many took over 20 ms as before. They probably wait behind the large entry's frames and sync. A processor of its own for the applier changed nothing.
A write that must read the same shard still waits for the whole entry, though no longer under the lock.

**The manual's figures, of `441bf58e`, are a fifth below the last kept row,** while Valkey's are nearly the same. They are from another machine and shorter runs, and that build has many other changes, among them to how a node adds processors.
The two builds were not run in turn, so a regression is not ruled out.

In turn with `d6edce03`, one writer's p50 was 0.96, 1.33 and 1.04 ms against 0.91, 0.89 and 1.07. The host was contended during the 1.33. Eight writers made 5,187, 4,776 and 4,944 writes a second against 5,061, 5,611 and 5,069.

## What is left

**With 4,096 in flight** the lock is held 83% of the time, for 4.2 µs a write, and twice Valkey's rate needs about 2.6. The profile is flat:

| Under the lock | µs |
|---|---|
| Making the entry and adding it to the log | 0.9 |
| Admitting it, and looking for its id | 0.8 |
| Evaluating it | 0.2 |
| The rest of taking it | 0.6 |
| Answering it | 0.5 |
| Encoding it for two secondaries, and the rest of the step's end | 0.7 |
| Indexing its receipt | 0.4 |

So only more locks can meet the aim. `--sync-sets 3` spreads the primaries over the three nodes, which stands in for several engines. It made 332 where one sync set made 227 and Valkey 157. In two runs on a contended host it made 172 and 202, against 113 and 186.
Several engines within a node were not built. Each would need its own log, lanes, boots and judgement of its peers, and a group can already have more sync sets. One takes 50 times the writes of a Murmur group.

**With 256 in flight** the lock is free for half of the time, and none of these changes shows. The rate is 256 over one round of 3.7 ms, [in which no stage has a fifth](write-stages.md). The aim needs 2.3 ms.
