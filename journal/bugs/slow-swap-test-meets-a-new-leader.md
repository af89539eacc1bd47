# The test of a swap behind slow disks failed when the store's lead moved

Status: fixed.

**Found by** one run of CI, on a host that took a fifth of the processors' time.

**Cause.** A fitter member took the lead while the swap was under way, and etcd answered "leader changed". The test took any error for the timeout that it guards against.

**Fix.** In `TestASwapWaitsBehindAnotherWriteToSlowDisks`, no member asks for the lead, and any error fails the test. Other tests cover a lead that moves. The product did not change.

**What failed.** The first fix sent the swap once more after "leader changed", if the lead had really moved. Its second reader saw that a moved lead can also end in `errNoRoll`.
The failure was never provoked again, so the cause is read from the code and from the error. Starving the test of processors only made it fail in its set-up.
