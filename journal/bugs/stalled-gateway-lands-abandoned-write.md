# A write that is given up during a short stall of its gateway landed over a later one

Status: fixed.

**How it showed.** A gateway was stopped with SIGSTOP. A client sent a `SET`, closed its connection 20 or 50 ms later, and set the key again on another connection. Once the gateway went on, the key ended at the first value
in 64 of 64 tries. With a close after 150 ms or more it never did. With no signal, it did in 30 of 3,765 tries on a gateway that was built with `-race` and short of processors, and in 1 of 1,898 on an ordinary one.

**Cause.** A hang-up within 100 ms of a command may be a script's, which still means that command. So the write runs, and [holds later ones back](gateway-lands-abandoned-write.md). But it does so only from
when the gateway reads it, and after a stall the gateway may read the later connection first.

**Fix.** The later write now asks the kernel who has hung up, so it no longer matters which connection is read first. [The decision](../gateway-hang-ups.md) has the options and what stays open.
With SIGSTOP, the first value then won in 0 of 64 tries.

`TestAWriteThatWasGivenUpInAShortStallDoesNotLandOverALaterOne` shows it.
