# A failover can cut a TLS script that has closed its sending half

Status: open after a stall. Fixed otherwise.

**Found by** reading [the fix for half-closed scripts](tls-half-close-is-refused.md).

**How it shows.** A script sent 5,000 `SET`s over TLS and closed its sending half, and the primary was killed. In three runs, 1,976 writes got an error. `c8817e44` refused none.

**Cause.** A hang-up that came over 0.1 s after the first command could be a timeout, since the end of TLS hides when the last one came. The writes behind it yield to all that were sent after it.
A new primary cannot tell that there were none, nor can one that has had writes of 50,000 other keys.

**Fix.** Before each read of a slow TLS connection, the server notes how many bytes its kernel has received. If 512 more come with a hang-up within 0.1 s of that, commands came right before it. It then counts as a half-close, as it does without TLS. None of 15,000 writes was refused.

**Cost.** One system call for each such read. A TLS client that times out behind a full socket is now taken for a script, [as others are](k19-pools-and-resends.md), until a reply draws a reset.

**Why the rest stays.** A server that has stalled for 0.1 s has no such count. Nor has one whose write was held for a second, and that then finds the hang-up by reading ahead.
It finds the same bytes and times in its socket as from a client that timed out, and wrote the key again through the old primary. One write must run and the other must not, so the server takes the side that loses nothing.
A new primary that had the old one's times of sending could let other keys pass. That would put them in every entry of the log, and was not built.

Read the replies before you close the sending half.

**Tests.** `TestTheEndOfALongScriptOverTLSIsToldFromATimeout`, and `TestAScriptOverTLSOutlastsAStallAndAFailover`, which is expected to fail.

## On the cluster port, a busy key was enough

This case is fixed, and `TestAScriptOverTLSWritesABusyKeyOnTheClusterPort` guards it.

**Found by** the tester of the fix for TLS hang-ups.

**How it shows.** On a healthy cluster, scripts sent one `INCR` over TLS to the cluster port and closed their sending half, while another client wrote the key every few milliseconds. Of 674 scripts, 613 got `UNAVAILABLE the write was held up`.
This is a regression: `c8817e44` refused none of 720. It is older than that fix, since `62e3bf9c` refused 613 of 682. None of 2,758 scripts failed in a run on keys that nobody else wrote.

**Cause.** The error is that of a write which may have been given up, and so yields to later writes of its key. On that port the handshake comes before the connection is served, so the hang-up could be there at the first look. The time of the first command was still zero then, and the script seemed to have waited for weeks.

**Fix.** That time starts as the end of the handshake.
