# A crowd's own overhead can pass --memory

Status: open.

The manual admits it for a thousand pipelining connections, which took a node of 256 MiB 20% over. Trials after the [fix for large answers](k23-bursts-of-large-answers.md) measured two more cases on such a node.
With all 65,536 places for watches and waiting reads taken, it reached 352 to 495 MiB. With 2,400 connections in the middle of a small frame, it reached 220 MiB.

Each waiting request has a goroutine, and each connection its buffers. Their numbers are bounded, but by limits that do not shrink with `--memory`.

Scaling those limits would refuse watches and connections that the manual promises on any node. Charging a connection's first 64 KiB to `link.Holdings` would hang up on
healthy clients of a busy node, and would miss the buffers of TLS. A fix needs requests that wait without a goroutine, which was not built. The manual gives the sizes to allow for.

Parking only idle watches was examined too. A watch that first needs a proof, as a connection's first ones do, would still take a goroutine, and so would each one that a write wakes. So the worst case would stay as it is.

Test: `TestAllTheWatchesThatANodeTakesFitInItsMemory` in `internal/server/node`, which is expected to fail. `TestABurstOfLargePutsStaysWithinMemory` also reports this bug if a node needs the allowance for its connections.
