# A paused node ignored that its neighbour's wall clock had run on

Status: fixed.

**Found by** the simulator, from a lead that a neighbour's pause between two pings might hide a node's own.

**How it showed.** A follower and the neighbour that it asks for the time (R6) were paused for equally long, together or one just after the other. The follower woke cut off from the members, with both of its clocks behind.
It gave a Redis client a value that was older than asked, by the length of the pause, although the neighbour's wall clock was right. The manual says that one such clock is enough.

**Cause.** A node counted time by its neighbour's monotonic clock alone. It looked for a leap only in its own wall clock.

**Fix.** Each answer to a ping carries both of the neighbour's clocks. If the wall clock has gained over 0.1 s on the other since the last answer, the count starts again, so that host speaks only for newer proofs.

**Cost.** After such a step of a neighbour's wall clock, quick Redis reads wait for a new proof. A follower that is cut off just then may refuse them before its 5 s are over.

**What is left.** If [all four clocks stay behind](two-machines-paused-together.md), nothing shows the pause.

**Tests.** `TestP4HoldsWhenTwoMachinesArePausedTogether` and `TestP4HoldsWhenANodeIsPausedJustAfterItsNeighbour` in `internal/lab/sim`. It was not tried on real processes.
