# A stop of its server's clock let a given-up Redis write undo a later one

Status: fixed.

**Found by** the tester of the core, in a random drill on real processes.

**How it showed.** A TLS client sent `SET k old` to a node that was cut off, timed out, and had `SET k new` confirmed elsewhere. The first node's machine was paused meanwhile for 2.3 to 3.8 s, with its monotonic clock. When it woke, 40 of 40 keys went back, against W5.

**Cause.** The write's [postmark](../postmarks.md) was taken before the stop, and put on the primary's clock by a reading from after it. So it moved forward by the length of the pause. Only forwarded writes were guarded against that.
The hang-up was misdated too. The kernel's count of the silence included the pause, so the hang-up seemed to come before its command, and passed for a prompt half-close.

| Option | Verdict |
|---|---|
| Refuse a postmark that is older than its connection's first reading | Not built. A healthy server would refuse a script's write whenever it had to dial. |
| Fail every write that began before a stop | Not built. It would fail clients that still wait. |
| Renew the postmark if the client seems to wait | Built. 21 of 40 keys still went back, through the misdated hang-up. |
| Renew it only if the client has not hung up at all | Chosen. 0 of 40 keys went back. |

**Fix.** A router notes when it last found that its own clock had stopped. A connection to another machine shows that exactly. For a new connection, or one to the same machine, it goes by the cluster's time of day. It sends no postmark from before that moment, but asks for a new one, and the server then takes any hang-up for a timeout. A hang-up that is dated well before its command no longer counts as prompt.
Gateways use the same router. A Go client has no postmarks, and its deadline stops with its own clock.

**Cost.** A client that has closed its sending half gets an error for a write that is under way when a stop is found. A gain of over 0.25 s in the time of day that nodes tell can be taken for a stop. With the nodes' clocks 400 ms apart and no pause, the tester of this fix saw 7 of about 200 half-closed scripts get that error. A client that has not hung up notices neither.

**What is left.** A stop of under 0.25 s is not found over a new connection, and adds to the grace.

**Tests.** `TestAPostmarkFromBeforeAStopIsNotSent`, `TestOnlyAStopOfOurClockVoidsPostmarks`, `TestAHalfCloseEndsAWriteOnceTheClockHasStopped` and `TestAHangUpThatSeemsToPrecedeItsCommandIsNotPrompt`.
