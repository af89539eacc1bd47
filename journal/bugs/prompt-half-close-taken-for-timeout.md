# A script that half-closed at once had its write refused

Status: fixed before any release.

**Found by** the tester of the fixes to gateways.

**How it showed.** A `SET` behind twenty slow commands got `UNAVAILABLE` in 21 of 48 trials, though the client had closed its sending half straight after it.

**Cause.** [A hang-up is dated](given-up-write-lands-later.md) by the client's last acknowledgement. The courier sent early replies without dating it first, so their acknowledgements made it look late.

**Fix.** The courier dates it too.

**What the same tester found, and stays.** With TLS, a node cannot date a half-close, and refuses the writes that follow a commit of over 0.1 s. The manual says so.
After `CS.ORDER ALL`, a gateway's linearizable reads of absent keys each take a trip: 1,000 took 6.1 s with the nearest copy 20 ms away, against 0.83 s in `c8817e44`.

**Test.** `TestAPromptHalfCloseBehindSlowReadsIsNoTimeout`.
