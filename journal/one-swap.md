# Taking over and recruiting in one swap

**Problem.** On four hosts or more, a write needs three disks (S12). A takeover added nobody, so writes waited for two intents and two swaps.
On separate machines, the recruit came 0.55 s after the takeover when the primary lost power, and 0.95 s after it when its region was cut off.

## The joiner

A member must hold every committed entry from the moment that the swap lands, which may be at any time.

| Option | Verdict |
|---|---|
| Keep a fourth node in step at all times | A third more fsyncs and a slower tail, for a rare event. Not built. |
| The secondary sends its log, and acknowledges nothing more until the swap is settled | Safe. But a primary that had only paused would stand still for as long as the store took no swap, as when it is full. Not built. |
| The secondary passes on what it gets, and acknowledges only what its joiners have | Chosen. Nothing commits without that secondary, so nothing commits without its joiners. A false suspicion costs one more hop. |

Rounds are passed on too, since a node frees its copy on seeing a proof newer than its last answer (S11). No new message is needed.
A rebuild of the control store must ask a secondary's joiners as well as the primary's. An older `cascade recover` would not, so this waits for feature level 2.

The simulator gives these gaps without a write, for 63 nodes, 86 shards and swaps of 280 ms, under one seed.

| Fault | Before | After |
|---|---|---|
| The primary loses power | 1.38 s | 1.08 s |
| A secondary pauses | 0.75 s | 0.75 s |

Twelve real nodes in three emulated regions, with 16 shards, had their primary paused twelve times for each build. The runs alternated, on three vCPUs of a busy machine.

| Build | Write gap, ms: median and range | Until three members, ms | Worst excess lag, ms |
|---|---|---|---|
| `743af3a` | 997, from 879 to 1,056 | 924 to 1,179 | 219 |
| With all of this file | 896, from 840 to 998 | 780 to 943 | 238 |

With the primary's region lost, the new build had three members after 1.3 to 2.0 s in three faults, and the old one after 1.5 and 1.9 s in its first two. Only one of the three took a single swap, which was not traced. Both builds ran at once on those vCPUs.
The gap stayed at 3.1 to 3.6 s in both, so about half of it comes after the sync set is whole again. That was not traced either.

**What failed.**

- **A fixed wait of 300 ms for the joiners** outlasted the better successor's head start, so the other secondary won. The wait is now about what a second swap would take.
- **Enlisting in one region.** A joiner with a slow disk paid for one more fsync, and a swap there takes milliseconds. So only sync sets of several regions enlist, [large cohorts](large-cohorts.md), and [busy secondaries](bugs/starved-takeover-takes-two-swaps.md).
- **A joiner that the primary wanted too** forgot its fsyncs each time the sender changed, and acknowledged to neither. Both send the same entries in one epoch, so it now keeps them.

The simulator used to fail any takeover that added a member. It now fails one that adds a member whose disk lacks a commit, and it still checks the invariant at every commit and swap.

## The roll call

Each swap first waited for a round to the leader and to most members (S10), which took as long as its commit. Where that takes 30 ms or more, a member now makes the call every 150 ms.
A swap goes by one that began within 0.6 s, by both clocks, under the same leader and term. A swap's own call may take 1.2 s, so its answers could always be older than that.
The saving is computed, at 140 ms of 280 in six regions, and not measured.

Sending the swap beside the call is not safe, since it would be in the log ahead of the restart that the call waits for.

No joiner is proposed until the store has answered a read, which took another 140 ms after the fault was found. Members now ask halfway through their patience.
The simulator's store answers reads at once, so it shows no gain from that.

## What is left of the gap

Finding the fault is now most of it: 0.5 s for a secondary, 0.6 s for a primary, and up to a ping's interval more. On separate machines, a paused secondary was evicted only after 1.83 s.
The primary's machine was 91% busy then, with 28% stolen by the hypervisor, and a busy member waits for three or four times the delays that it has seen. That fits, but the logs do not show it.
The generator's gap also includes one write's own 0.35 s. So its 1 s cannot be met with that patience.
