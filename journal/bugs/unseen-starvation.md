# A primary whose kernel does not see it starve keeps its shards for 40 s

Status: open.

This is what is left of [a wider bug](two-starved-members.md). A primary hands over within seconds if it waits far longer for a processor than a secondary does. Where nothing counts those waits, it looks like one under a burst of requests,
which would follow the shards. So it waits 40 s, and the plan later returns its shards.

**What is fixed.** Linux leaves the time that a hypervisor takes out of a running thread's waits. A node now also reads its machine's stolen time, divides it by the time that the machine ran, and uses the higher of the two figures.
It takes the lower of the last two seconds, so one pause does not count, and [neither does an idle machine](idle-machine-passes-for-starved.md). It goes by all processors and by the wall clock's seconds, so the nodes of one virtual machine agree, and a slow host makes none of them look fuller than another.
Adding the two figures would be closer to the truth, but could turn a small difference between such nodes into a handover.

A machine cannot make its host steal. So six real nodes were tried, with the primary stopped for 85 ms of every 100, and with a made-up `/proc/stat` that showed 85% stolen. Each row is one run of 15 s.

| Build | Who reads the made-up file | The handover |
|---|---|---|
| Before | The primary | None |
| After | The primary | After 3.4 s |
| After | The primary, while a compiler shared every node's processors | None. The secondaries' own waits probably explain that, but were not recorded. |
| After | Every node, or none | None |

[The planner](../roles-by-load.md) has since taken over both figures, and counts a theft of a third.

**What is left.** Nothing is counted outside Linux, or under a hypervisor that reports no stolen time. No real hypervisor's theft has moved a role yet.
[The journal](../whose-load-it-is.md) has the signs that were not used.

**Tests.** `TestAHostThatLosesAThirdOfItsTimeIsMarkedThoughItsThreadsHardlyWait` covers the stolen time. `TestAPrimaryThatStarvesUnseenSoonHandsOver` is expected to fail. It requires the handover within 45 s.
