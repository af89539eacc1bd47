# One rule for slow members

## The problem

On [the rig](rig-runs.md), whose machines are sound but have only two processors, the seats moved four times in ten minutes. The nodes' logs and samples gave the causes.

| Change | The rule that made it | The member ran, and queued, in s/s | Its machine was idle |
|---|---|---|---|
| A secondary was evicted 9 s into the preload | Probably that for a starved member, of 9.6 s | 0.5 to 0.7, and 1.4 to 2.7 | 4 to 15% |
| Its replacement was too, 14 s later, with no slow sync in its log | Probably the same | 0.4 to 0.6, and 1.0 to 2.2 | Down from 61% to none |
| The primary handed over in calm, and came back a minute later | That for a primary that is busy for 40 s | 0.3 to 0.5, and 1.7 to 2.3 | 0 to 8% |

The first guess was slow syncs. But the second machine filled up only when it got the seat, so the work followed the seat, and no change could have helped.
The members had four counts for such verdicts: one for a slow disk, a second for the time in which others excused it, a third for its spells, and a fourth for a busy primary. They counted ticks, which come early on a busy node, and went by a smoothed delay, which outlasts its cause by half a second.

## The rule

Each member, the primary too, has one count of blame. It rises in real time while the member alone holds the writes up, at a rate that goes by the cause.

| Cause | It loses its seat after |
|---|---|
| Its disk or its link | 1.25 s |
| A secondary gets too little of a processor | 10 s |
| A primary does | 40 s |
| Its own work, or a load that the others share | Never. Such time takes blame away. |

A node says that its own work is the cause if it gets a fifth of a processor or more, and has no room for more: its threads wait half as long as they run and one always does either, it uses four fifths of all its processors, or its steps hold the lock half of the time. If other programs fill such a node's machine, [the planner](roles-by-load.md) sees that. So this holds only from feature level 5.

## Options

| Option | Verdict |
|---|---|
| Leave every lack of processor time to the planner | It sees neither a quota nor a hypervisor that reports no theft, and one such secondary would slow its group for good. |
| Own work begins at half a processor | The rig's primary got 0.3 to 0.5. |
| Own work is any delay of a node that gets a fifth | A busy secondary with a slow link answers late too, and would stay. So its threads must also be waiting. |
| Own work is any delay of a node that always has a thread running or waiting | Built first. Every node that used one processor of a large machine then said so, and a slow link never cost it its seat. One that used 1.4 of four processors still had it 25 s after its link gained 80 ms, and now loses it after 2.0 to 2.6 s. |
| Own work only halts the count | In the simulator, an overworked near secondary was evicted after 11 s. It answers a few rounds promptly by chance, which looks like a slow disk, and those moments added up. |
| Try each replacement first, as where two disks are slow | Not built. A trial shows a follower's disk, but not how it will bear a seat's work. |

The trial, the lossy links, a state that falls behind and the waits for busy members remain apart. They answer other questions: who would do better, where packets are lost, and when a silent member is dead.
So the code shrank only a little.

## The price

A slow disk now costs its seat after 1.4 to 1.5 s, where it took 1.2 to 1.3. A member that a quota holds to a fifth of a processor or more keeps its seat, unless its state falls behind. So does one whose machine is filled by other Cascade nodes. `cascade status` warns of the second. A member that has no room keeps its seat with a slow link too, since both only make its answers late.
