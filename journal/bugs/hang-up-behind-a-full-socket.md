# A large write that was given up at a stalled gateway landed over a later one

Status: fixed.

**How it showed.** A gateway was stopped with SIGSTOP. A client sent a `SET`, closed its connection 50 ms later, and set the key again on another. With a value of 900 KB the first write won in 8 of 32 tries, and with 30 KB in none.

**Cause.** A later write [went by the hang-ups that had arrived](../gateway-hang-ups.md). This one was still on the client's machine, behind the part of the value that did not fit the gateway's socket.

**The rule.** A connection that has had 16 KiB waiting is backed up, until its socket has stayed empty for two trips. Before a write starts, it asks the kernel which connections are.
It waits for their writes in flight to its tags, and marks those tags. A marked write starts only with proof that its client was there after the mark. It claims its tags first, so no new write slips in between the proof and the start.

The later write asks for itself, through a second epoll set, because the other connection's goroutine may not have run since the stall.
That goroutine reads at most 16 KiB before it says so, which leaves no moment at which neither it nor the kernel shows the input. TLS reads ahead of it, and so is held to 40 KiB a read.

| Option | Verdict |
|---|---|
| Treat a backed-up connection as one that has hung up | No. A healthy load would fail whenever another client wrote one of its tags. |
| Always read ahead, so that no socket fills | No. A stalled gateway reads nothing. |
| Proof by reading to the end of the input | Used first, since it also finds a client that closed only its sending half. A long load has no end within reach. |
| Proof by a byte that draws no reset | Used where the input does not let up. A connection with 4 MiB of backlog keeps the last byte of its replies for this, since it may have no other at hand. |
| Proof by volume: more has come than a client's kernel holds | Used when there is no reply yet. Alone it would need 32 MiB more for each flight. |
| A TCP keepalive or urgent byte | No. A closed socket still answers a keepalive, and proxies mangle urgent data. |

**The price.** A third system call for each request of writes. Endless loads of the same tags take turns, at a commit and 2 ms or more each. A load that closes its sending half is refused the tags that others wrote while it was backed up.

With a real gateway under SIGSTOP, the old write won 58 of 72 times before, and 0 of 144 afterwards. Those were 900 KB values and pipelines of 8,000, on connections that were closed, half closed or not yet accepted.

**Tests.** `TestAWriteWhoseHangUpIsBehindAFullSocketDoesNotLandOverALaterOne`, and those in `backedup_linux_test.go`.
