# What an inbox costs a follower

**Problem.** The Murmur mix took twice the cores of Plain, and a quarter of them went into Pebble. I had put that down to a short run with a cold cache.
In a run of 200 s the share was still 22%, since the hot set moves. Half of it was for profiles and settings, which together are a fifth of the row cache.

Figures are from `cascade bench --shards 86 --secure --workload murmur --keys 100000` with the slice's rates for each node, on 14 vCPUs of an EPYC VM whose
other 18 were busy. The machine's speed drifted by a third between runs, so shares of a profile and clusters that ran at the same moment are what can be compared.

## Lists pushed everything else out

Every write put its row in the cache. Seven rows in eight belong to inboxes, which are only ever scanned, so a bulk load left little else there.

| Option | Verdict |
|---|---|
| A write only updates a row that is already cached | Every row would then cost a read of the files once, on each of 60 followers. Not built. |
| Learn from scans which prefixes are lists | A bulk load comes before any scan. Not built. |
| Guess from the key, such as a number at its end | It would fit our own benchmark, and little else. Not built. |
| **A tag that gets more than four rows between two flushes is a list, and its new rows are not cached** (`3608a4f`) | Reads of single rows fell from 14% of a node to under 2%. |

The rule depends on the order: a profile that is written after its inbox is left out too, and then costs what it did before. The gain also fades once pages have
filled the cache, after some minutes, if the rows and pages in use do not fit.

## That made the tail worse

Read p99.9 went from 3 to 7 ms. The bulk load used to touch the whole cache, and now reads did, by 2 MiB pages. In this VM one such fault took 5.6 ms, inside a read or
a step, and the node's subtree waited with it. So every new node had had these stalls while its cache filled, and the benchmark's preload had hidden them.
The next page is now fetched in the background (`f3217ab`). Two clusters of 15 nodes at the same moment, twice:

| | Lag p99 | Lag p99.9 | Read p99.9 |
|---|---|---|---|
| Faults where they fall | 2.3, 3.1 | 7.1, 7.4 | 7.2, 7.8 |
| **Fetched ahead** | 1.3, 1.3 | 2.5, 2.9 | 5.0, 3.3 |

Execution traces of all nodes then showed what else holds a node for over half a millisecond. On a follower it is almost only the collector, for 0.1% of the time.
So what remains of lag p99 is time spent waiting for a core, and not inside a node.

## A scan read a block from every level

Pebble's Bloom filters serve whole keys. One on a prefix would need a new comparer, which old files do not have, and it would not serve a backward scan.
A block property needs neither. `go test ./internal/storage/state -run - -bench UncachedScan -cpu 2 -benchtime 100000x`, in two sets of three:

| Filter of tags | µs for a page from the files | Scans' share of a node, one profile |
|---|---|---|
| None | 23, 25, 27; 29, 26, 37 | 27% |
| **One for each block** (`46dc9ab`) | 21, 19, 21; 23, 23, 29 | 26%, 25% |
| Also one for each flushed file (`84b271d`, removed) | 22, 31, 28 in the second set | 23% |

I had expected twice that gain. With the files in memory, opening a level costs about as much as reading its block. The filter should matter more when blocks
come from the device, since each one that it skips is a read. That was not measured.

## Together

With the prefetch of tags and of a list's rows as well. Two clusters of 15 nodes at the same moment, three times:

| | Before | After |
|---|---|---|
| Server cores | 3.51, 3.63, 3.36 | 2.94, 3.23, 3.44 |
| Read p99, ms | 2.27, 2.56, 2.30 | 1.95, 2.20, 2.19 |
| Lag p99, ms | 1.39, 1.48, 1.45 | 1.24, 1.51, 1.41 |
| MB a node | 574, 562, 542 | 328, 340, 348 |
