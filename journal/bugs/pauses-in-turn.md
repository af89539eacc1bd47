# A node that was paused just after its neighbour gave old reads

Status: fixed.

**How it showed.** A follower's neighbour was paused for 1.5 s with both of its clocks. The follower was then paused for as long, and no ping passed between them meanwhile. It woke cut off from the members, asked the neighbour for the time, and gave a value
that was older than the read allowed. The simulator showed it, and real processes did in 3 runs of 4.

**Cause.** The two clocks had lost the same time, so neither showed the other's stop. The neighbour had found its own stop from other hosts, and no message could say so.

| Option | Verdict |
|---|---|
| The answer tells how much time its sender has lost, and the asker adds that | Each peer shows the same pause again, so the sum can be too high. The asker would then find a stop that it never had, and tell the next node. |
| The asker takes its neighbour's stop for its own | One pause would withdraw the proofs of every node that pings that one. |
| A second message beside the answer | One could be lost without the other. |
| The answer tells when its sender last found a stop | Chosen. |

**Fix.** Once a node has found a stop, it answers pings with `DatedPong`. An asker that sees a new time in it counts afresh from that answer, as it does when a peer has restarted. So that neighbour confirms only later proofs, and another host is preferred for the check of the clock.

**Cost.** An answer grows by up to ten bytes. After a neighbour's pause, quick Redis reads wait for one round, and a follower that is cut off just then refuses them at once. A node of `3b92399` neither sends nor gets the field.

**What is left.** A neighbour that reaches no third host has not found its stop, nor has a Go client [until it reads](paused-client-hides-a-pause.md). Both are in the [fault model](two-machines-paused-together.md).

**Test.** `TestP4HoldsWhenANodeIsPausedJustAfterItsNeighbour` and `TestAFollowerThatIsPausedJustAfterItsNeighbourGivesNothingStale`. The fault file gained `wallStops` for the second.
