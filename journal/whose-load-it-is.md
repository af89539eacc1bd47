# Whose load makes a primary late

The rule that this entry chose has been [replaced by one in the planner](roles-by-load.md), which uses the same count of waits.

## The problem

A primary that is late because of a burst should stay, since the burst would follow its shards. One that is late because its neighbours have taken the processors should leave at once. [Lateness looks the same in both](busy-members.md#handing-over), so both waited 40 s, and [the second shed most of its writes meanwhile](bugs/two-starved-members.md).

## Options

| Sign | Verdict |
|---|---|
| A shorter wait | Every burst would move the shards. Not built. |
| The share of a processor that the process gets | A node with little work gets little too. Not built. |
| The machine's idle time | It misses an affinity mask, and a node that fills its own machine has none either. Not built. |
| **How long the threads wait for a processor, for each second that they run** | Chosen. It was [already read](full-machines.md#when). A node that fills its own machine has about 1, and the starved primary at full size had 7.5. |
| The hypervisor's stolen time | [Added later](bugs/unseen-starvation.md). It cannot be caused from inside a machine, so it was tried only with made-up figures. |

The figure is compared, and not only held against a limit. Where all nodes share their processors, each has a high one, and a move gains nothing. So a machine counts as fuller from 4, if that is three times the other's. A node of an older release sends none, so all this waits for feature level 4.

## Figures

Eight nodes in two regions took 8,000 writes/s from 50 clients, on four processors of a busy host. A member was then confined to another processor, with 40 spinning processes. Its figure was 40 to 55, and the others' 1 to 5. Each row is one run of 30 to 35 s.

| Build | Starved | The handover | The last starved member is out | Writes shed |
|---|---|---|---|---|
| Before | The primary | Not within the run | Not within the run | 118,000, or 36 to 59% in every 5 s |
| After | The primary | After 7 s | After 9 s | 22,000, and none after that |
| After | The primary and the far secondary | After 7 s | After 10 s | 19,000, and none after that |

The times count from the start of the first spinning process. In a run of 95 s, the handover came after 4 s, and the plan did not return the shards in the 80 s that followed.

## What went wrong on the way

Once one of two starved secondaries had gone, the other stayed under 8 seeds of 150. Its delays come and go, and beside a calm primary each good moment cleared its count. That count now only leaks, if the member is busy on a fuller machine.
