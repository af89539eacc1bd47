# Where the batching wait goes

The fixed wait that is chosen here has since [given way](write-path.md#one-rule-for-both) to one that depends on distance and delay.

**Problem.** A write sent alone costs each of 60 followers a wake-up. Something has to wait, so that writes share
frames. The first design had secondaries release entries on a tick. That wait falls after the acknowledgement, so it
was nearly all of the lag: with a 3 ms tick, the median was 2.5 to 3.0 ms. It also did nothing for the members, which
still sent, fsynced and acknowledged 4,200 single writes a second.

**Idea.** Wait once, but before the commit. The primary gathers the writes of all its shards, and the batch then shares
the frames to the secondaries, three fsyncs and every edge of the tree.

Two runs each of `cascade bench --slice --keys 200000 --duration 12s`, at `f3275cf` with one constant changed, on 20
vCPUs of an EPYC VM whose other 12 were busy. Times are in ms.

| Wait | Lag p50 | Lag p99 | Write p50 | Write p99 | Server cores |
|---|---|---|---|---|---|
| At the secondaries, 2 ms (the design of `8e3b7cc`) | 1.96, 1.88 | 5.6, 6.8 | 2.5, 2.7 | 6.7, 9.2 | 10.7, 10.0 |
| At the primary, 2 ms (one run) | 0.86 | 4.2 | 3.8 | 9.1 | 9.0 |
| **At the primary, 3 ms** (three runs) | 0.73, 0.86, 0.76 | 2.3, 3.7, 3.0 | 3.4, 4.2, 3.7 | 6.3, 9.6, 8.7 | 8.5, 8.6, 8.3 |
| At the primary, 5 ms | 0.97, 0.96 | 2.8, 3.4 | 4.7, 4.8 | 8.6, 19.9 | 8.0, 7.5 |

**Much of the gain in lag is moved, not saved.** The acknowledgement comes about 1.1 ms later, and a late acknowledgement
flatters lag. From a write's start to its being readable, the medians add up to 4.5 ms either way. The real gains are
1.9 cores, and that a client which reads its own write back rarely waits. Five ms saves another 0.7 cores, but leaves no room
under the 10 ms that a held load allows a write.

## Callers that wait for each answer

A fixed wait would cap eight closed-loop writers at 2,700 writes a second. The Go client already had the answer for reads:
hold requests as an experiment, and stop if they then arrive more slowly. That rule became package `pace`, and serves both.
One writer is never held.

| Closed-loop writers, three nodes, one run | Never held | Paced |
|---|---|---|
| 8 | 4,560/s | 4,470/s |
| 32 | 16,300/s | 12,600/s |
| 256 | 54,000/s | 58,700/s |

Thirty-two writers lost a quarter, because their rate fell slowly enough to pass the trial. The share that must be kept was
then raised from 0.8 to 0.9, and the pacer now also [tests when requests arrive](closed-loop-writes.md).

The secondaries' tick stays, for the load that is not held. Two things made it delay gathered batches, and were removed
without separate measurement: a release of proofs alone used up the interval, and a slow fsync bunches two batches.

## Not chosen

| Option | Why not |
|---|---|
| The client also paces its writes (`37ac8a2`) | 8.5 and 8.5 cores against 8.5 and 8.3, and 0.3 to 0.8 ms more for each write |
| Send entries down before they commit, and a notice after | The notice takes the same hops, so the lag stays and the wake-ups double. Not built. |
| Release at once when a read waits for a position | The lag probe is such a read, so the figure would improve while every other reader saw the same. Not built. |
| Acknowledge only after the tree has the write | Lag would be near zero by definition, and nobody would read sooner. Not built. |
