# A primary whose kernel does not see it starve keeps its shards for 40 s

Status: open.

This is what is left of [a wider bug](two-starved-members.md). A primary hands over within seconds if its threads wait far longer for a processor than a secondary's. Only Linux counts those waits.
It also leaves out the time that a hypervisor takes from a thread that is running, or from an idle processor. Such a primary looks like one under a burst of requests, which would follow the shards. So it waits 40 s, and the plan later returns its shards.

[The journal](../whose-load-it-is.md) has the signs that were not used.

`TestAPrimaryThatStarvesUnseenSoonHandsOver` is expected to fail. It requires the handover within 45 s.
