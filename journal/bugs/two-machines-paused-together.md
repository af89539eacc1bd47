# Two machines that are paused together give old reads

Status: open.

The review of changed promises found it in the manual, as what is left of [a wider bug](k13-stopped-clock-reads.md), and the simulator showed it. Two followers are paused with their clocks for 10 s,
and wake cut off from the members. One asks the other for the time, and then gives a Redis client a value that was overwritten 8 s before. P4 allows 5 s.

A read above age 0 rests on one other machine's clock, and that has stood still too. The same holds for a Go client that is paused with its node, to which the manual used to promise every age.
Such a client does not even have the node ask, unless its host name is the node's `--host`. Virtual machines on one physical host can be paused like this.

No fix was tried. Asking more hosts only takes a larger pause. A round to the primary for each read would close it, and that is what age 0 does.

`TestP4HoldsWhenTwoMachinesArePausedTogether` shows it, and is expected to fail.
