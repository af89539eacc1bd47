# A write that is given up during a short stall of its gateway can land over a later one

Status: open.

**How it showed.** A gateway was stopped with SIGSTOP. A client sent a `SET`, closed its connection 20 or 50 ms later, and set the key again on another connection. Once the gateway went on, the key ended at the first value
in 64 of 64 tries. With a close after 150 ms or more it never did. With no signal, it did in 30 of 3,765 tries on a gateway that was built with `-race` and short of processors, and in 1 of 1,898 on an ordinary one.

**Cause.** A hang-up within 100 ms of a command may be a script's, which still means that command. So the write runs, and [holds later ones back](gateway-lands-abandoned-write.md). But it does so only from
when the gateway reads it, and after a stall the gateway may read the later connection first.

**What could close it.** The gateway could refuse every write that it first sees with a hang-up behind it, if the connection has had a reply before. That would refuse clients that shake hands, write and close their sending half.
Or it could order writes by the time of their arrival in the kernel, which needs a look at every idle connection before a write starts. Neither is built.

**What avoids it.** A timeout well above 100 ms, or `IFVERSION`.

`TestAWriteThatWasGivenUpInAShortStallDoesNotLandOverALaterOne` shows it, and is expected to fail.
