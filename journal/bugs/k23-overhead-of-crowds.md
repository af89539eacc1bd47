# A crowd's own overhead can pass --memory

Status: open.

The manual admits it for a thousand pipelining connections, which took a node of 256 MiB 20% over. Trials after the [fix for large answers](k23-bursts-of-large-answers.md) measured two more cases on such a node.
With all 65,536 places for watches and waiting reads taken, it reached 352 to 495 MiB. With 2,400 connections in the middle of a small frame, it reached 220 MiB.

Waiting requests are fixed: they [wait without a goroutine](../waiting-reads.md), and `TestAllTheWatchesThatANodeTakesFitInItsMemory` must pass.

Idle connections are fixed too. With 15,000 under TLS, a node of 256 MiB took 545 MiB, and 660 with a watch on each. Without the goroutine that watched each one's credentials, it took 519 and 634. Each is one run.
That was a stack of 16 KiB, and about 11 KiB of heap, most of it TLS's. Go shrinks a stack only if under a quarter is in use, and a connection waits inside TLS with about 4 KiB. Taking half a KiB
of frames out from under it changed nothing. They now [wait without a goroutine or buffers](../one-loop.md), and the same 15,000 take the node to 213 MiB. `TestIdleConnectionsStayWithinMemory` must pass.
The default of `--max-clients` follows `--memory`, which I had first rejected because the manual promised 10,000 on any node.

A connection in the middle of a small frame now keeps 2 KiB, and not 64. With 1,000 large puts at once, their node reached 0.94 to 1.00 times `--memory` in five runs. An idle connection now also [frees the buffers of TLS](../idle-tls-buffers.md).

Connections in the middle of a larger request are still counted nowhere. Charging a connection's first 64 KiB to `link.Holdings` would hang up on
healthy clients of a busy node, and would miss the buffers of TLS.

Test: `TestABurstOfLargePutsStaysWithinMemory` reports this bug if a node needs the allowance for its connections.
