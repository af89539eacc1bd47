# A follower wakes with cold caches

**Problem.** A follower spent 5 µs on each entry and 2.2 µs on each read, for work that takes a fifth of that in a loop. The profile
was flat, and its top lines were trivial: one `append`, one map lookup, one unlock.

A C loop of random loads over 2 GB, on the 32-vCPU EPYC VM, one run:

| | Each load waits for the last | Independent loads |
|---|---|---|
| 4 KiB pages | 410 ns | 15 ns |
| Huge pages | 272 ns | 11 ns |

So the cost is the number of misses *in a row*. An entry touched about thirty objects of its shard one after another, and a frame names
a dozen shards. An unlock shows up because it waits for the stores before it.

## What was built

- **Decode a frame first, then fetch** each level of pointers for all of its shards (`fb80c8c`). Messages are reused, and the frame is
  no longer copied: a follower forgets its entries within the step, and only a member copies the ones that it keeps. The simulator wipes
  each frame after its step, so a kept reference fails there.
- **A real prefetch instruction**, eleven lines of assembly for each of two architectures. The earlier plain loads held up the instructions behind
  them, and had to avoid every branch and lock. Elsewhere the hint does nothing.
- **The row cache comes first** (`c6dad42`). A read walked five levels of the table and then two of the cache. Apply now writes through, so a hit
  takes two. An erased tag is the exception, and turns the order round until it is flushed.
- **A flush refreshes cached pages** instead of dropping them. Hot tags are the ones that get written, so dropping only changed ones would have kept little.
- **Reads of cached files skip the scheduler** (`RWF_NOWAIT`). On the Murmur mix, waking the runtime's monitor thread had been 10% of a node.

Two clusters at the same moment on the same 18 cores, `cascade bench --nodes 23 --shards 86 --writes 4200 --reads 105000 --keys 500000`,
one run. The changes were not measured apart.

| | Before | After |
|---|---|---|
| Server cores | 2.33 | 1.97 |
| Excess lag p50, p99 in ms | 0.30, 0.83 | 0.18, 0.64 |

A saturated follower went from 0.73 of Valkey's reads to 1.0 and 1.1 in two runs at that point.

A step fetches at most 512 keys ahead, so bulk writes missed for all the rest in turn. `Apply` now fetches 32 at a time for large entries. In a saturated
cluster's profile, applying and fetching went from 26% of the core to 18%; the two profiles were of different runs.

## What did not help

Three alternating runs each of `cascade bench --slice --keys 100000 --duration 6s` at `192d9b4`, alone on the machine. These were
throwaway builds.

| | Server cores | Why it is not used |
|---|---|---|
| As it is | 6.38, 5.78, 6.26 | |
| Huge pages for the Go heap and the cache's index | 5.84, 6.43, 5.85 | Within the noise, and 16% more memory in a larger run |
| Huge pages for the program's text | 5.83, 6.26, 5.78 | Within the noise, and it would count against an idle node's 30 MB |
| Profile-guided optimisation | 6.14, 6.62, 5.83 | Within the noise, and 135 s more CPU for each clean build |

Side by side on smaller clusters, each of the three gave 3% in one run.

## Wrong guesses

- I expected huge pages to be the fix, since a miss in a VM walks two page tables. They take a third off one miss. Overlapping takes off 96%.
- I planned to remove the `read` that finds nothing, and the scheduler's extra `epoll_wait`. By this model a second call runs on lines
  that the first has just fetched, and is nearly free, so I built neither.
- I compared runs made minutes apart on a shared machine, and saw huge pages cost 30%. The generator, which had not changed, had slowed
  by 22%. After that I ran both sides at once, or alone on a machine.

Not built: a log of effects that is indexed only when a scan or a flush needs it. It would save about 3% on Plain by the profile, and nothing on the mix, whose scans
reach every shard a dozen times a second.
