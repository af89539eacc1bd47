# The tail of lag, and what a write costs each node

**Problem.** The slice's lag p99 was 3 to 5 ms, where Valkey's is 1.3 and the aim is 1.5. Nobody had traced it. The aims for cores are 0.9 of Valkey's, and 0.8 with the crowd.
**The tail fell to 2.1 to 2.3 ms, and all three aims are still missed.** [The manual](../docs/performance.md#the-slice) has the figures. The branch `slice-trials` has the trace and the switches.

## What a write costs

These are `perf stat`'s counts over a second, divided by the 4,200 writes, before the changes below. They are from 24 nodes in one region on a busy machine. Followers' counts include their 5,250 reads a second.
The forwarder's are from a second run with a crowd of 700, in which it brought half of the writes and also served the crowd's reads.

| For each write | Processor time, µs | Switches of threads | System calls | Packets sent | Syncs |
|---|---|---|---|---|---|
| The primary | 125 | 2.1 | 5.4 | 0.83 | 0.10 |
| A secondary | 76 | 1.4 | 3.0 | 0.71 | 0.10 |
| A forwarder | 52 | 0.73 | 5.2 | 1.7 | 0 |
| An inner follower | 32 | 0.30 | 1.8 | 0.71 | 0 |
| A leaf | 21 | 0.21 | 1.2 | 0.21 | 0.001 |

All of a leaf's packets and nearly all of its wake-ups are for reads. Its feed is half of its time: 6% receiving, 2% decoding, 9% the protocol, 12% applying, 3% the log and 3% ticks, and the rest is each step's own.
What is periodic is small beside that. A busy node ticks 25 times a second, and a leaf gets 860 proofs and about 2,300 of its standby's positions beside its 4,200 entries. Pings are 2% of [its packets](packets.md#a-followers-packets-under-a-crowd).

## Where lag comes from

Every node noted when each step began and when its frames had left, and the generator noted each probe. These are µs after the primary's commit, as p50 and p99, on a quiet machine of 32 vCPUs after all but the changes to the standby. They are from the first of two runs.

| | p50 | p99 |
|---|---|---|
| The answer has left the primary | 175 | 710 |
| A secondary's step begins; its frames have left | 129; 424 | 755; 1,517 |
| An inner follower's step begins; its frames have left | 325; 554 | 1,490; 1,903 |
| One probe's own round trip, which Valkey pays too | 311 | 1,499 |
| Lag | 764 | 2,566 |

The first probe is on its way 0.3 ms after the commit, and finds the write in about two cases of five. A send takes about 22 µs, and a thread that wakes waits up to 0.45 ms for a processor at p99, though half of them are idle.
So two hops take 1.9 ms at p99. Valkey's have begun before its sync, and 1.5 ms is about the p99 of one probe. **Only forwarding before the commit would reach the aim,** and [P2 forbids that](hops.md#built-and-removed-secondaries-that-commit-between-them).

Four things had added to the tail. Together they took p99 from 4.0 and 4.1 ms to 2.5 and 2.7, in alternating runs. A busy machine hid what each gains by itself, so the table gives what each removes.

| Cause | Change | What it removes |
|---|---|---|
| Frames of over 1 KiB [left after the unlock](applying-beside-the-steps.md), and a batch has 2.4. So every hop applied its entries before it passed them on. | They wait only if some input has waited for the lock in the last millisecond. Sending all at once took 256 writers from 74,000 and 77,000 a second to 59,000 and 66,000. | About 60 µs a hop, by the profile |
| A tick shared a step that was due anyway, and came before its frames. One batch in eleven met one at each hop. | A long tick takes a step of its own, right after. | The tick's whole length, for those batches |
| A busy shard never rests, so a tick took 86 copies. | A steady copy gets one tick in four (F7). | A secondary's tick takes 0.24 ms. It had taken 0.4 to 0.9, in runs that were not alike. The primary's still takes 0.7, but holds up no notice. |
| Each move of the heap to a huge page held a processor for 8 to 34 ms, and the collector kept breaking them up. | The heap stays on small pages. | Those stalls, about one a second on each node for its first minute |

**The huge heap was a trade.** In two runs of two minutes, six leaves with it took 0.99 and 0.98 of the time of six without, moves included. In the last 40 s they took 0.96 in both. Lag comes first, so it went. `5d8da843` has it.

## Less work beside the feed

| Change | Gain by itself |
|---|---|
| Half of the followers sync five times a second for the primary's polls, and so filled each segment with zeros first. Only a log that is synced for every 128 KiB now does. | Half of what they wrote to their logs, and up to 2% of their time by the profile |
| A standby tells of 16 busy shards at a time. [An earlier trial](cheap-followers.md#what-failed-and-what-is-left) took a fixed part of the shards, and this one counts only those with news. | By arithmetic, 1,000 messages a second for a leaf in place of 2,300 |
| The copies of a standby's positions ride with the next ones on a long link. | In six emulated regions, a far watcher's packets fell from 240 to 320 a second to 90, with their acknowledgements. That was a quarter of a secondary's. |
| An entry's head is skipped and not decoded. A write allocates one object fewer and reads the clock once less. | Nothing that 4,096 writers could show: 173,000 to 188,000 a second, against 181,000 to 189,000 |

Side by side with the earlier build, leaves took 0.96, 1.01, 0.96 and 1.09 of its time in four spans of 12 s. That machine was too busy to show a gain.

## All of them together

These ran in turn on the quiet machine, for 6 s each. Other changes lie between the builds too.

| Build | Cores | Of Valkey's | A leaf, ms a second | The three busiest, cores | Lag p99, ms | Write p99, ms |
|---|---|---|---|---|---|---|
| `5d8da843` | 9.7, 9.3, 9.9 | 1.30, 1.25, 1.32 | 127, 120, 123 | 1.5, 1.5, 1.7 | 3.9, 2.9, 3.8 | 8.1, 6.3, 9.7 |
| With these | 8.9, 8.6, 9.1 | 1.20, 1.16, 1.22 | 113, 111, 114 | 1.5, 1.4, 1.6 | 2.1, 2.1, 2.3 | 6.2, 5.3, 5.9 |

Runs this short catch the earlier build while it moves its heap, so about half of the gain in cores would not last.
With the crowd the cores are 1.05, 1.06 and 1.00 of Valkey's, and only the last run was held. The other two missed on write p99, and the first on read p99 too. That tail was not traced.
Durable writes are 1.4 to 1.6 times Valkey's with 256 in flight, and 1.2 to 1.4 with 4,096. In turn with the earlier build neither had changed.
An idle member of 63 nodes takes 1.4 to 1.6% of a core, and a leaf 0.8%, in one run. Of twelve nodes' members' time, half goes to sending, receiving and waking for pings and rounds, a tenth to the runtime's monitor, and a tenth to the planner's questions. Nothing was tried there.

## What failed

| Tried | Result |
|---|---|
| A leaf takes its feed every 25 ms, with its standby told to wait. That bounds any design that applies later. | 0.87 of a leaf's time, before the cost of noting changed keys. An entry still took 6 µs. |
| No tree: each secondary feeds 30 leaves | Its sends took 0.7 ms. Lag p99 was 4.2 ms, and 3.2 with the crowd. The members took 2.0 cores in place of 1.4, and the whole no fewer. |
| The copies of batches of up to 16 KiB ride too (branch `slice-riding-batches`) | A secondary sent a head one packet for each batch in place of two. But at 0.1% loss a frame's p99 rose from 2.6 to 3.7 ms, 2.8 to 7.5, 2.9 to 8.9 and 7.7 to 9.9, in four cases of `BenchmarkLongLink`. |
| With 256 writers, a batch of 24 skips the wait for the last sync; or that and the gap too | 63,000 to 79,000 and 64,000 to 73,000 a second, against 65,000 to 79,000, in six runs each |
| The second of those, with 4,096 writers | 199,000 to 205,000 against 173,000 to 188,000, in one set of three. It would also end the gap that lets a late cluster catch up, so it was not kept. |

I had expected one stream and one round for a sync set to be the way. By the profile all of the protocol, with ticks and proofs, is about a fifth of a leaf, and the aim needs three tenths. It was not built, and nor were several engines.
With 4,096 writers, 60% of the primary's steps take writes, 14% answer them, 8% encode them and 7% index their ids. No function has over 8%.

## Packets in six regions

These are TCP's counts for 30 nodes with emulated delay, the Murmur mix and a crowd of 300, in packets a second in and out. The primary made 300 batches a second.

| | Before | After | What is left |
|---|---|---|---|
| The primary | 7,700 | Unchanged | 2,500 with the far secondary, 1,400 with the near one, and 600 with each of six forwarders |
| The near secondary | 7,300 | About 6,000 | 3,700 with four far heads, half of them acknowledgements |
| The far secondary | 4,500 | About 3,800 | The primary's 2,500 |

The second column is computed from a run that also had the riding batches. A long link spreads its frames over 18 connections, so TCP acknowledges each by itself. Delaying that would save up to a quarter of those packets, but a loss would be found later. It was not tried.
