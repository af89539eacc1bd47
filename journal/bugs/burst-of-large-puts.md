# A burst of large writes takes a node past `--memory`

Status: open.

**Found by** the tester of the control members and the limits.

**How it shows.** 600 to 1,000 Go clients that each put 1 MB at once took nodes of 256 MiB to between 356 and 539 MiB, on a busy machine. No node died. At 7647529 the primary reached 3,119 MiB.

**Cause.** It is not established. An evicted frame stops counting before its reader lets go, the forwarder makes copies, and the collector's limit is raised to whatever was live.

**What is left.** Take a heap profile at the peak, and count what it shows in the budget.

**Test.** `TestABurstOfLargePutsStaysWithinMemory` is expected to fail.
