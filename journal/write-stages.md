# Single writes, timed through every stage

**Problem.** On one shard, 256 writers made 1.6 times Valkey's rate, and the aim is 3. [No single wait was the limit](write-rate.md), and the cause was not known.
The manual also showed 160 to 182 thousand writes a second for `01cf9ad`, and 73 to 77 for a later build on another host.

One cause was in the Go client, and is fixed. The aim is still missed. Unless they say otherwise, figures are thousands of writes a second, from alternating runs of `go -C peers run . --case writes`.
The **quiet machine** has 32 vCPUs and ran nothing else. The **four cores** were part of a busy machine, and the generator had one of them. That machine has no counter of instructions.

## Most of the fall was the host

| Quiet machine, runs of 1 s | 16 cores for the servers, and 16 for the generator | 6 and 2 |
|---|---|---|
| `01cf9ad` | 76, 80, 83 | 91, 96, 99 |
| `22739660` | 63, 81, 74 | 76, 81, 85 |

I had expected a regression of half. By the medians it is 8 to 16%. On three busy cores, `cascade bench --nodes 3 --shards 1 --writers 256` took these µs of processor time for a write:

| | The servers | The generator, with the client |
|---|---|---|
| `01cf9ad` | 21.4, 20.6, 20.6, 13.7 | 6.4, 5.9, 6.1, 3.8 |
| `3b92399` | 20.4, 21.7, 19.6, 19.5 | 7.3, 7.7, 7.1, 7.2 |
| `22739660` | 20.3, 19.9, 17.2, 18.3 | 8.5, 8.4, 6.3, 7.5 |

So the client's side has grown, probably in several steps. Each would be smaller than the noise, and it was not bisected.

## The stages

`956313e0` stamps every eighth write in all four processes, and has the switches below. These are mean µs in the second of three runs on the quiet machine. The others agree within a fifth.

| Until | Before | With a yield | Before, on 6 and 2 cores | With a yield |
|---|---|---|---|---|
| The caller has its answer, and submits again | 726 | 461 | 621 | 316 |
| The write is in a frame | 178 | 157 | 125 | 121 |
| The primary has decoded it | 311 | 293 | 296 | 271 |
| Its turn in a step | 168 | 181 | 149 | 165 |
| Its batch leaves, after the last one's sync | 262 | 331 | 241 | 207 |
| The slower secondary has logged it | 315 | 347 | 296 | 280 |
| That one's sync begins | 167 | 150 | 148 | 131 |
| It ends | 503 | 526 | 460 | 458 |
| The primary commits | 244 | 283 | 268 | 250 |
| The client takes the answer | 455 | 321 | 397 | 229 |
| **The whole** | 3,334 | 3,054 | 3,006 | 2,432 |
| Writes in a batch; for each step of the primary | 59; 10 | 87; 17 | 61; 11 | 85; 20 |
| The primary's lock is held | 62% | 63% | 63% | 66% |

The first, second and last stage were 41% of the whole, and they are mostly the client's. Every earlier switch was in the servers, which is why none had helped.
A frame of answers wakes 64 callers. The first to write again wakes the connection's writer, and Go runs a goroutine that was just woken ahead of the rest. So the callers took turns with a system call.

A put allocates 3.1 times on the primary, and hardly at all on a secondary. The generator and the client together allocate 13.6 times. None of the changes adds or removes an allocation.

## What each change gained

| Change | By itself | Kept |
|---|---|---|
| Y: the client's writer always yields before it packs | Quiet: from 73, 76, 76 to 81, 84, 80. On 6 and 2 cores: from 77, 85, 77 to 94, 104, 99. | no |
| V: it yields only after a frame has confirmed 16 writes, until as many are back | Four cores: from 70, 59, 40, 78 to 94, 76, 59, 82. In another set the generator's µs for a write fell from 14.4, 12.4, 10.2 to 7.5, 7.4, 7.3, and with Y to 7.5, 7.3, 7.1. | yes |
| F: outside a flood, a write takes the router's lock once and not twice | With V, those µs became 6.4, 7.2, 6.6. The rate showed no gain: 74, 80, 66, 94. | yes |
| M: the core does not warm a batch that the state warms itself | Applying, as a multiple of evaluating in the same profile, went from 0.96, 1.09, 1.06 to 0.88, 0.87, 0.85. That is 4% of the lock's time. With V and F the rate showed no gain: 64, 59, 86, 101. | yes |
| N: a commit's notice waits for a batch that is already gathered | A fifth less time in sending to the secondaries, but with V the rate fell from 58, 59, 59 to 52, 50, 46. | no |
| Z: the writer yields until no more writes come | Within the noise. | no |
| B: the client takes 256 answers at once, and T: it works out no trips in one region | Within the noise. | no |

The last two rows were timed while the quiet machine's host was contended, when one build made from 33 to 61. So they rule out only a large gain.

Y had been [tried before](closed-loop-writes.md), and gained nothing on that quicker host. V was chosen over it because reads, thin clients and nodes then never yield.
Its price shows in a program that is short of processors. With four spinning goroutines on two, 256 writers went from 2,632, 2,694 and 2,652 a second to 2,490, 2,406 and 6,697.

| Four cores | Before | With V, F and M | Valkey |
|---|---|---|---|
| Puts | 52, 54, 61 | 73, 83, 75 | 43, 37, 39 |
| `HINCRBY` on 100 keys | 56, 53, 59 | 81, 74, 68 | 76, 68, 42 |
| `ZADD` with a trim, on one set | 29, 28, 26 | 33, 33, 28 | 29, 27, 26 |
| The same on 100 sets | 21, 23, 21 | 26, 24, 24 | 30, 28, 20 |

The gain is largest where the client has few processors: about a third with one, a fifth with two, and 6% with sixteen.

## Reads of collections

Nothing was changed. These are a follower's µs for a pipelined `HGETALL`.

| | As it is | Without the ping of rule R6, which is unsafe | With `GOMAXPROCS=1` | Valkey |
|---|---|---|---|---|
| Quiet machine, while its host was contended | 5.6, 8.2, 6.4 | 4.1, 2.9, 4.1 | 3.9, 3.6, 2.1 | |
| Four cores | 2.7, 2.1, 2.5 | 2.2, 2.3, 2.3 | 1.9, 1.8, 1.8 | 2.6, 3.2, 2.8 |
| The newest 20 of a sorted set, on those | 1.6, 2.4, 2.6 | 2.2, 1.7, 1.8 | 1.8, 1.6, 1.3 | 2.1, 2.7, 2.5 |

So the commands themselves cost less than Valkey's. The excess appears where processors are idle, and comes from the pings and from spreading eight connections over threads.
A node could add threads later than it does. That might cost latency under the slice, and was not tried.

## What is left

| Aim | Reached | The roofline, and the cause of the rest |
|---|---|---|
| Puts at three times Valkey's rate | 1.9 on four cores | With 256 writers, three times Valkey's 46,000 needs a round of 1.85 ms. The sync and the waits for earlier syncs take 0.8 to 1.0, and four hops take 1.0 to 1.2 with their decoding. The client takes 0.4 to 0.6. No stage has over a fifth. The primary's lock takes 6.3 to 7.5 µs for a write, which allows 133,000 to 160,000, and its profile is flat. So the aim needs shorter hops and less work under the lock together. |
| `HINCRBY` at twice Valkey's | 1.1 | It goes as fast as a put, and has the same limits. Valkey is much quicker at it than at a put. |
| `ZADD` with a trim at twice Valkey's | 0.9 to 1.2 | It holds the lock for 17 µs, which allows 60,000, or just about the aim. Half of that is evaluating, and a third is applying its six effects. All allocation together is a twelfth. |
| The slice: p50 of 1.5 ms, and p99 of 4 | Not timed again | [Its floor](write-path.md#where-this-stands) is 1.45 and 3.6 with no disk at all. Its frames confirm too few writes for V or M to apply. |
| p99 of 8 ms under the crowd | Not timed again | The same holds. That tail has still not been traced. |

A lone writer shows what a hop costs on these virtual machines. At 1,408 writes a second the servers used 1.2 cores, and 42% of the primary's samples were in the two kernel functions that end a switch of threads and a wake-up.
