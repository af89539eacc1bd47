# With TLS, a script that closed its sending half had its writes refused

Status: fixed. No release has it.

**Found by** a tester who read [the fix for short timeouts](given-up-write-lands-later.md).

**How it showed.** A script sent its commands over TLS and closed its sending half at once. If the server came to that hang-up over 100 ms later, as it does behind one commit between far regions, the remaining writes got `UNAVAILABLE`.

**Cause.** TLS ends with bytes of its own, so the kernel no longer tells when the last command came. The server took every hang-up that it saw late for a timeout.

**Fix.** Such a hang-up is a plain half-close if it came within 100 ms of the server's first sight of the commands (and now [of their arrival](tls-timeout-passes-for-a-half-close.md)), and the server has not stalled. Otherwise its meaning is unclear. The writes then run, with a [postmark](../postmarks.md) from the moment of the hang-up that is never renewed.
That also stops the write of a client whose timeout the server sees at once, on waking from a stall, which the old rule let through.

**Cost.** After a stall or a long pipeline, such a script gets `UNAVAILABLE` for a key that another client has written since its hang-up. Below level 4 its writes just run. A server looks at its clock 20 times a second, and not twice.

**Tests.** `TestAHalfCloseOverTLSThatIsSeenLateStillWrites`, and `TestAWriteThatIsHeldOnItsWayDoesNotUndoALaterOne`.
