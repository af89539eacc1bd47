# A write that its client had given up ran after a short stall

Status: fixed. [A write that is already on its way](held-attempt-lands-later.md) needed a second rule.

**Found by** the tester of known bugs.

**How it showed.** A node or gateway was paused for half a second. A client sent it `SET k old`, timed out, closed, and got `OK` for `SET k new` elsewhere. All 8 keys ended as `old`.

**Cause.** The hang-up was visible before the write started. But unless 2.5 s had passed, the server took it for that of a script which has closed only its sending half.

**Fix.** A hang-up that comes over 0.1 s after the client's last bytes means that it has given up. The kernel tells when the last packet came, so a script is not refused because the server was slow to look.
TLS may send bytes with its hang-up, which hides the commands' age. [Such writes yield to later ones](tls-half-close-is-refused.md).

**Cost.** A script that waits over 0.1 s before it closes its sending half gets `UNAVAILABLE` for the writes that have yet to start. A reply that has taken over 25 ms costs one more system call.

**Test.** `TestAWriteIsNotRunForAClientWhoseShortTimeoutHasPassed`.
