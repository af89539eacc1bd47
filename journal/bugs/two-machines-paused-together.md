# Two machines that are paused together give old reads and short lives

Status: a limit that [no store survives](../../docs/guarantees.md#what-no-store-survives).

The review of changed promises found it in the manual, as what is left of [a wider bug](k13-stopped-clock-reads.md), and the simulator and the tester of the core showed it. Two followers are paused with their clocks for 10 s,
and wake cut off from the members. One asks the other for the time, and then gives a Redis client a value that was overwritten 8 s before. P4 allows 5 s.

A read above age 0 rests on one other machine's clock, and that has stood still too. The same holds for a Go client that is paused with its node, to which the manual used to promise every age.
Such a client does not even have the node ask, unless its host name is the node's `--host`. Virtual machines on one physical host can be paused like this.

No fix exists that lets a follower answer by itself. Take the machines that hear of a read before it is answered. If the rest of the cluster can commit without them, then all of them can be paused with
every clock, while the rest takes over and confirms a write. Once they wake, they have the same state, clocks and messages as in a run with no pause, so they give the same answer. To be safe, every read
must therefore hear from machines without which nothing commits, such as the whole sync set, or one member and most of the control store. That is a round as for age 0, and it stops when a follower is cut from them, where it is promised to go on for 5 s.

Asking more hosts only takes a larger pause. So the bug is closed only where some clock has run on. A node whose own wall clock gains over 0.1 s on its monotonic one now drops its proofs, as if a peer had shown a stop.
A Go client's read notices that gain before the next step does. The tester's case then gave no old value in 6 runs, where it had in 4. The cost is a round after each such step of a wall clock, and a follower
that is cut off just then refuses reads at once. What is left is a pause after which both clocks of both machines are still behind. The story has both cases.

The two pauses need not overlap, if they are equally long to within about 0.1 s and no ping passes in between. That is [closed](pauses-in-turn.md) once the neighbour has found its own stop, which takes one ping to a third host, or if its
[wall clock leaps](neighbours-wall-clock-ignored.md). A Go client that was paused first finds its stop [with one read of that node](paused-client-hides-a-pause.md).

By reading, a key that expired in such a pause can be shown too. [One machine's pause](short-pause-shows-expired-key.md) no longer does that.

Lives can be short as well, if the wall clocks of most hosts stay behind, since the vote is behind with them. [A tie](tied-clocks-shorten-lives.md) no longer shortens one.

A second reader checked these arguments against the read rule in `freshness/rule.go` and the vote in `core/walltime.go`. Both use nothing but the clocks of the machines that take part, so the arguments hold for a joint pause and for wall clocks that are mostly behind. A Go client that is idle between two pauses could find its stop by pinging, but only if the second left it time for that.

A clock of the hypervisor's, such as `ptp_kvm`, would close the rest where there is one. It was not tried.

`TestP4HoldsWhenTwoMachinesArePausedTogether` and `TestW3NeedsMostWallClocksToBeRight` show what is left, and fail if it ever stops showing. `TestAReadAfterALeapOfTheWallClockTrustsNoCount` covers the Go client's read.
