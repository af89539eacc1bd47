# A failover among busy members of a large group

**Problem.** On 24 machines that were 90% busy, the death of one primary stopped writes for 7.5 s, and followers ran out of proof. The release before had needed 1.8 s.
The cause was `76036ec5`: a swap that adds a member first has 28 of 60 followers save its intent. That protection stays. Its cost was the problem, since all of it was paid for each pair of a shard and a follower.

## What a profile showed

The successor had 0.2 cores, and used 890 ms of processor time in the five seconds after the fault. The parts overlap.

| Work | Time | Why |
|---|---|---|
| Reviews of shards | 340 ms | The first pong of each follower reviewed all 86 shards, and so did each repeat of the other secondary's opinion. |
| Counting witnesses | 210 ms | Each answer and each review counted all 63 again. |
| TLS handshakes | 120 ms | A secondary had links to few followers. It dialled about 60, and was dialled back, mostly on two connections each. |

## The changes

The real runs had 63 nodes in six emulated regions on six processors, with TLS, 86 shards, 700 writes a second and a crowd of 400 clients. Each member was held to 0.2 cores, of which the primary used 0.18 in calm. The primary was then frozen.
The simulated runs are `TestTimeline` with `-slice.cores 0.2 -slice.hiccup 0`, under three seeds. Cells give the longest write gap in seconds. Each row includes those above it, and each real figure is one run.

| Step | Real | Simulated: the primary's machine fails | A secondary's pauses |
|---|---|---|---|
| Before | 13.1 | 4.6, 4.9, 5.0 | 2.6, 2.8, 3.0 |
| A member pings each witness every 10 s. | 13.2 | 1.8, 2.0, 3.7 | 1.6, 1.6, 1.6 |
| Witnesses are counted only once enough have answered, and at most once in a step. | 5.0 | 1.8, 2.1, 3.0 | 1.6, 1.7, 1.7 |
| Only the pong of a node that a search has asked starts a review. One shard asks the other secondary for all. | 4.1 | 1.7, 2.1, 2.2 | 1.6, 1.7, 1.7 |
| A frame has a cohort's claim, answer, inquiry and config once. | 1.8 | 1.6, 1.8, 2.2 | 1.4, 1.5, 1.6 |

The finished build also ran once without each of two changes. Without the pings, the takeover came after 1.6 s and not 0.9, and the gap was 2.9 s.
Without the repeats it came after 0.8 s, with a gap of 2.0 s. So with 86 shards they show no gain by themselves, and the step to 1.8 s above owes something to chance.
That run also had single shards wait for up to 4.1 s, some seconds after the failover, which was not traced.

**A takeover keeps its joiner.** The simulator then showed a loop. The answers to a claim made the successor read its joiner's pongs late, so it chose another, and each choice needed the whole group's witness again.
It now keeps a joiner until that fails as a member would. On 0.15 cores and twelve seeds, the worst gap fell from 2.7 to 2.2 s, and the failovers that needed a second swap from two to none.
A cohort's shards also share that choice, since thousands wake over several ticks. With 0.4 cores for each real member, that ended the splits:

| Shards | Each shard chooses | The cohort does |
|---|---|---|
| 86 | 1.7 | Not run |
| 349 | 2.4, in two sync sets | 2.1, 2.2 |
| 1,024 | 9.3, in at least four; 77% of reads were served in the worst second | 4.4; 97% |

**One list of parents.** A follower worked out its possible parents for each shard's new config. Keeping the last few lists took that work from 0.70 to 0.20 s for 63 simulated nodes and 349 shards.

## Where it stands

The aim was a gap of at most 2 s, every read served, and an excess lag within 100 ms of calm at p99. Every real run below served all reads within a second. Lags leave out the frozen node, and cover the 5 s from the fault.

| Fault | Gap, s | Excess lag at p99, ms | In calm |
|---|---|---|---|
| The primary freezes | 1.9, 2.0, 2.2, 2.0 | 43, 39, 33, 56 | 30 to 55 |
| The near secondary does | 1.4, 1.2, 1.0 | 172, 166, 144 | 37 to 45 |

So the gap after a primary's death is at the aim and not under it, and the lag after a secondary's pause misses it by 7 to 35 ms.
In two more runs of the second kind, calm writes were already 550 ms late, for a reason that was not found. One gave no result, and the other a gap of 3.0 s.
In three of the seven runs, the throttled primary handed over within 12 s of the fault, because its machine seemed full. That raised the p99 of those 12 s to between 280 and 480 ms.

Of a gap of 2 s, the wait before suspecting is 0.6 s, and the takeover with its joiner 0.2 to 0.5 s. The rest is the trips to the furthest region, and the backlog on a member with a tenth of its time to spare.
The simulator's guard, `TestS10BusyMembersOfALargeGroupFailOverInOneSwap`, meets the gap of 2 s under its own seed, with 1.9 s for either fault. Under five other seeds a primary's death left 2.1 to 2.4 s, and a secondary's pause 1.8 to 2.1 s.
[Later changes](links-before-a-failover.md) brought both under 2 s. A member's links take 10 s to open, so a second failure within that time still pays for handshakes.

## Why repeats, and not a message for cohorts

A message that lists shards would need its own state and rules at both ends, beside those that feature level 4 still needs. A [repeat](../internal/wire/doc.go) is decoded into the very message that it stands for, in the same place of the frame.
So the protocol and its argument are unchanged, and five kinds of message gain from one piece of code. Each shard still handles its own copy, which for an answer is one lookup and one comparison.
Gathering the shards at the end of a frame was rejected, since a config must stay ahead of the entries that follow it.

## The simulator's prices

It charged a microsecond for a message, whatever that set off, and nothing for a dial. So it had put `76036ec5` at 0.04 s.
The core now counts reviews of shards and looks at witnesses, and the simulator charges 4 µs and 60 ns for them, and 1 ms at each end of a handshake. Those are estimates from the profile above.
With them, the old protocol fails `TestS10BusyMembersOfALargeGroupFailOverInOneSwap`. The first table shows that they still rank the causes differently from real processes, where the handshakes alone explained nothing.

## What did not help

| Tried in the simulator, under twelve seeds | Result |
|---|---|
| The other secondary defers for a second once it sees a claim with joiners. | No run changed. The second claim that I had seen was the successor's own. |
| A new member opens its spare links only after a second. | The median gap was the same after a primary's death, and 0.1 s longer after a secondary's pause. |
