# Placing roles by the hosts' load

## The problem

On [24 real machines](where-the-time-goes.md) a write waited six times as long as the network needed, and the primary sat on the host that lost a third of its time to other tenants. At [full size](full-size.md), three starved primaries shed 2% of all writes.
The planner did not look at load. The members [compared their machines](whose-load-it-is.md) by themselves, and that had three faults.

- A primary left only at three times a secondary's waits. Beside twelve spinning processes it had about 14, and a member of an evenly full machine 5 or 6, so the rule sat at its edge.
- The plan later put the primary back.
- Forwarders and parents stayed on the starved machine, and writes went on waiting for them.

## The test

One group of 45 nodes in two emulated regions runs on three pairs of processors, with TLS. It takes the Murmur mix at 4,200 writes and 70,000 reads a second, which keeps the pairs about 90% busy. Twelve processes then spin on the primary's pair.

## The signal

| Option | What it showed | Verdict |
|---|---|---|
| Each node's own waits for each second that it runs | A primary waits longer than a leaf on the same processors, so an even machine looks uneven. | Pooled instead, over the nodes that have the same kernel and affinity mask. |
| The pool's waits alone | 13 to 15 beside the spinners, and 4 to 7 on the other pairs. In one run of two, nothing was marked in 28 s. | Too near the bar of 2. |
| The kernel's pressure figure, or its waits by processor | The first ignores an affinity mask, and both count the waits of jobs of the lowest priority. | Not built. |
| **The pool's waits, divided by the share of the processors that others leave** | 30 to 42, against 2 to 9. Others took 0.55 to 0.68 of the starved pair, and 0.0 to 0.27 of the rest. | Chosen. |
| Stolen time only as part of that share | A lone node on a host that loses a third hardly queues, so it stays under 1. | It is also charged by itself, at 6 times its share. |

The weight of stolen time is a judgement. A machine cannot make its hypervisor steal, so only made-up readings and a replay have tested that part.

## The first rule, and what real machines did to it

The layout holds only a set of marked hosts. Figures would make a new layout every second, and clients need the same answer as the planner, so that they agree on forwarders.

The first rule counted evidence against any host above twice its region's median. That took 2 s if others took a quarter of the host, and otherwise a minute. On 30 processors of an otherwise idle machine, ten runs of the test gave these results.

| Runs | Seats moved | Failed writes | Write p99 beyond the trips, from 10 s on |
|---|---|---|---|
| One without spinners, of 290 s | Never | None | 58 ms |
| Eight | Once, within 6 s | None | 60, 79, 94, 112, 113, 114, 142 and 144 ms |
| One | Not in 22 s | None | 261 ms |
| One | The client panicked, as below. | | |

While the host was noisy, where calm p99 was 78 to 643 ms, the build before it moved nothing in six runs, and five of them failed 4,700 to 27,000 writes. The first rule moved the seats once in all five that ended, within 10 s. Three of those still failed 1,800 to 7,800 writes.

Then it ran on [24 real machines](rig-runs.md), and **marked 23 of them in six minutes.** Their tunnels take 15 to 35% of a machine, which passed for other programs, so every host had the rule of 2 s. Stolen time comes in bursts, and a region had only four hosts to compare.
The primary's own packets marked each host that it moved to. I had tuned the rule on one machine, which has none of that.

## The rule

The second rule was tuned by replaying that run's samples through the gauge. A replay cannot show what a move would have changed.

| Rule | Hosts marked in the 434 s of samples | Moves of a seat |
|---|---|---|
| The first, as it ran | 23 | Several |
| Others must take 15% more than usual, on average or while the host starves. The nodes' work counts 1.5 times as their own. | 9, six of them in or just after a flood | 2 |
| Also, what is not stolen counts half in the average, and a silent host is not judged | 3. The first lost half of its time to its hypervisor, and the other two starved late in the run. | None |
| **The allowance applies only to the average, and a host starves from 20** | The same 3. From 18 there were 4, and from 22 only the first. | None, and one from 18 |

With the allowance, spinning processes stood at about 21 against a bar of 16, and one run of three took 16 s to be marked. So the last row judges starvation without it. These are its runs of the test, three at a time on 30 processors, whose host stole up to 5%.

| Runs | Seats moved | Failed requests | Write p99 beyond the trips, from 10 s on |
|---|---|---|---|
| Ten with spinners | Once each, within 4 to 8 s | None | 104, 121, 136, 141, 149, 159, 180, 203, 212 and 216 ms |
| One without, of 190 s | **Once, after 62 s** | None | 80 ms |
| Twelve with spinners and a fifth of the reads, on a crowded machine | Within 8 s in eleven, and not in 16 s in one | No write | Not comparable |

The calm run kept no logs, so it is not known whether a burst of stolen time marked a pair, or the primary was busy for 40 s. No calm run of ten minutes has been made with this rule, and it has not run on separate machines.

| Danger | Answer |
|---|---|
| A flood or a recovery follows the primary. | The nodes' own work marks nothing, and neither does a host's first minute after a restart. |
| A relieved host looks idle, and gets its roles back. | The plan itself changes, and nothing brings a seat back. Only reads and forwarders return. |
| 47 groups flee to one host. | A host's cost is its contention times its roles, which rise with each choice. |
| Marks add up. | A mark ends a calm minute later, and past a quarter of a region only a seat or starvation adds one. Changes that move no seat are gathered for 10 s. |
| A sweep of 3,000 nodes takes 30 s. | The planner asks the primaries every second, and a suspect host's nodes too. Asking every member would have tripled its connections. |

## What stays on the starved machine

In four of those ten runs p99 was over twice its calm value, so the guess was that some role stayed. Three smaller runs looked: 21 nodes on three single processors, with 3,000 writes and 35,000 reads a second, and six spinners.
After the move, none had a member, a parent or a forwarder on the starved processor. Its followers had only their feed, and the reads of the bench's clients that name them.

| Run | The other two processors were idle | Stolen | Write p99 beyond the trips |
|---|---|---|---|
| Calm | 9 and 13% | None | 46 ms |
| Spinners | 4 and 12% | None | 69 ms |
| Spinners | 2 and 8% | 13% | 155 ms |
| Spinners | 2 and 4% | 18% | 269 ms |

So the tail follows how full the other machines get, once they have all three members and the crowd's reads. No placing gives a third of the processors back to a group that was 90% busy. Both near members also shared a processor, since each node of this test claims a host of its own.

Sparing the followers beside a primary was considered, and not built. On the rig they took 0.15 and 0.18 cores, where the primary took 0.37 and its machine's tunnel 0.44. Only a part of that is reads. To keep every follower above 0.7 of the mean would save under 0.1 cores of two.

## Wrong guesses

A new mark makes each client rank its followers afresh. One that was offering a follower its turn at that moment went on with the old order, and panicked.

I replaced the members' test for a fuller machine by "the member is busy and the primary is not". A story of one stall then evicted a healthy secondary, so that test is simply gone.

The first version never took a primary out of its region, which left a group with one host there worse off than before. It also moved the seats of a benchmark that gives one follower a core to itself, so a pause now stops new marks.

## What was not merged

The aim was one rule for all slow and busy members. The members' comparison of machines is gone, with its message, its handover after 3 s, its wait before a return, and its order of recruits.
The verdicts on disks, on links that lose packets, and on a primary that is busy for 40 s remain, in about 700 lines. The host's figure cannot see any of their causes, and they must act without a planner's sweep. They were [later made one count](one-rule-for-slow-members.md).

## The price

A starved secondary of a large fleet is found by the sweep, in up to 30 s, unless it is slow enough to be evicted first. Below feature level 5 only the rule of 40 s is left.
Swapping a head detaches its children once, and some are fed by a member for the next 5 s.
