# A crowd's own overhead passed --memory

Status: fixed.

The manual admits it for a thousand pipelining connections, which took a node of 256 MiB 20% over. Trials after the [fix for large answers](k23-bursts-of-large-answers.md) measured two more cases on such a node.
With all 65,536 places for watches and waiting reads taken, it reached 352 to 495 MiB. With 2,400 connections in the middle of a small frame, it reached 220 MiB.

Waiting requests are fixed: they [wait without a goroutine](../waiting-reads.md), and `TestAllTheWatchesThatANodeTakesFitInItsMemory` must pass.

Idle connections are fixed too. With 15,000 under TLS, a node of 256 MiB took 545 MiB, and 660 with a watch on each. Without the goroutine that watched each one's credentials, it took 519 and 634. Each is one run.
That was a stack of 16 KiB, and about 11 KiB of heap, most of it TLS's. Go shrinks a stack only if under a quarter is in use, and a connection waits inside TLS with about 4 KiB. Taking half a KiB
of frames out from under it changed nothing. They now [wait without a goroutine or buffers](../one-loop.md), and the same 15,000 take the node to 213 MiB. `TestIdleConnectionsStayWithinMemory` must pass.
The default of `--max-clients` follows `--memory`, which I had first rejected because the manual promised 10,000 on any node.

A connection in the middle of a small frame now keeps 2 KiB, and not 64. With 1,000 large puts at once, their node reached 0.94 to 1.00 times `--memory` in five runs. An idle connection now also [frees the buffers of TLS](../idle-tls-buffers.md).

Connections in the middle of a larger request were counted nowhere, and each kept 64 KiB. There is now a fixed number of places for such buffers, one for each MiB of `--memory` and at least 256. A connection without one reads 2 KiB at a time, and leaves a larger frame in its socket until it has one.
It waits for at most 3 s, and not at all once no place has come free for half a second, so clients that stall in theirs hold nobody up. Its buffer then counts as a large frame's does, and the slowest client gives way.

| Option | Result |
|---|---|
| Count every connection's first 64 KiB | It would hang up on healthy clients of a busy node. Not built. |
| Count it only for a frame that is larger still | Of 2,000 large puts at once on three cores, 279 and 327 were confirmed, against 670 and 550. Those that waited evicted those that were nearly done. |
| Places, with a buffer counted only after it was taken | 2,400 stalled frames took a node of 128 MiB to 177, against 211. All gave up their wait together. |
| Places, with the buffer counted first | Chosen. The same node reached 141 MiB. As many stalled Redis commands take it to 129. |

On 32 idle cores, 1,000 large puts at once took their node to 0.98 or 0.99 times `--memory`, against 0.99 to 1.23, in three runs each.

Cost: 973 to 989 of those puts were confirmed, against 980 to 994. On three busy cores it was 404 to 535, against about 595. The peak rates of reads and writes did not change. A busy connection still has a goroutine, which only `--max-clients` bounds.

Tests: `TestACrowdsFramesWaitInTheirSockets`, `TestAStalledCrowdIsBoundedAndHoldsNobodyUp` and `TestABurstOfLargePutsStaysWithinMemory`.
