# One load from many machines

## Problem

Murmur's peak needs dozens of generators, and every answer must still be checked. The checker compares a read with the writes that
it knows of, so it is only as strong as that knowledge. A lone bench also has a client for each node, and each client knows every node.

## Who owns a key

These were weighed by reasoning. Only the first was built.

| Design | Checks | Price |
|---|---|---|
| **Each generator has its own users, in a few groups** | All of them, with no talk between generators | Five writes in six cross a region. A follower is read for a sixth of its group's users, which flatters its cache. |
| The primary's region writes, and all regions read those keys | Elsewhere only checksums and the order of versions. Pages, counters and the 5 s bound would go unchecked for five reads in six. | Writes stay near, until a failover |
| Shared keys, with acknowledgements sent between generators | All, late | 200,000 more messages a second to each of five regions |

Far writers turned out to matter. At 0.1% loss their p99 is 150 to 180 ms beyond their round trips, against 6 to 25 ms for near ones. Links between
nodes [hide a loss with copies](long-links.md), and a client's one connection did not, so a lost packet held every write behind it for a round
trip. [Bundles](long-links.md#clients-in-another-region) later fixed that. The report gives both figures, and judges by the worse.

## Smaller choices

| Question | Chosen | Why |
|---|---|---|
| Starting together | A time of day | A barrier needs a coordinator. Lag is timed on one clock, so a skew only shifts the intervals. |
| Faults | Generators record intervals, and know nothing of faults | Whoever causes them chooses the times and the victims at the merge. Slow lag samples are kept by host for that. |
| A write gap across two intervals | One meter for the whole run | With a meter for each window, a gap in which writes fail quickly would be cut in two. |
| Histograms in the files | Two digits, not three | A record takes about 2 KB. |

## What went wrong

- **The preload caused the first results.** Unpaced, it filled the primary's links, and a secondary was evicted as silent. A far node took
  the seat, and lag p99 was 63 ms at every load. At 4 MB/s a group, heads still fled to far parents and took over a minute to return. It is now 2 MB/s.
- **A former member was never read from.** A client that only reads does not hear that a sync set changed. The bench now asks for it.
- **A part did not follow a moved shard**, whose requests then failed for the rest of a run. One client now follows the whole layout.
- **Generators ran out of CPU before the nodes did.** See below.

## The generator's cost

Ten groups at their whole peak, on twelve generators of 5 cores. Each row is one run, and includes the rows above it and whatever else had landed.

| Change | Commit | Cores of the bench processes, for a slice |
|---|---|---|
| As first built, on 6 cores each | 30a3f2a | 3.2 |
| [Frames stay full](packets.md), and half as many sending streams | e8c1730 | 2.3 |
| A stream wakes at most every 0.5 ms; a session's positions lie together | 867ad90 | 2.3 |
| `GOMAXPROCS=3`; huge pages on half of the machines | 0e6a26e | 1.8 |
| No allocation for a page or a multi-get; `GOMAXPROCS=4`, `GOGC=1500`, huge pages on all | fc43eaa | 1.8 |

I blamed the collector for stalls of some hundred milliseconds on a few generators, and the last row was meant to end them. It did not. The
same two to four machines stalled in every run, with idle cores. The profile is flat, and mostly cache misses.
