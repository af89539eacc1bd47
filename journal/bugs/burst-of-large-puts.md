# A burst of large writes took a node past `--memory`

Status: fixed.

**Found by** the tester of the control members and the limits.

**How it showed.** 600 to 1,000 Go clients that each put 1 MB at once took nodes of 256 MiB to between 356 and 539 MiB, on a busy machine. No node died. At 7647529 the primary reached 3,119 MiB.

**Cause.** In a heap profile at the peak, clients' frames were 291 of 377 MiB, against a budget of 32. A frame stopped counting when the node hung up on its client,
although its reader still waited in line with it, or went on reading. Each new frame could so evict one more. A write under way also kept its closed connection's buffer alive.
The forwarder's copies were within their own budget.

**Fix.** An evicted frame counts until its reader lets go. While such frames take over a quarter of the budget, no other frame grows past 64 KiB. A connection drops its buffer when its reader ends.
In four runs the fullest node then had 263 to 290 MiB, against 441 before. Frames were 41 MiB of the heap, and [the connections' first 64 KiB](k23-overhead-of-crowds.md) were 70.

**Cost.** In such a burst, other clients' frames of over 64 KiB wait too. With 1,000 clients on a busy machine, most of the writes still fail, as before.

**Tests.** `TestNoFrameGrowsWhileEvictedOnesLinger` and `TestABurstOfLargePutsStaysWithinMemory`.
