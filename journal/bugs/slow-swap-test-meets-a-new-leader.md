# The test of a swap behind slow disks failed when the store's lead moved

Status: fixed.

**Found by** one run of CI, on a host that took a fifth of the processors' time.

**Cause.** A fitter member took the lead while the swap was under way, and etcd answered "leader changed". The test took any error for the timeout that it guards against.

**Fix.** `TestASwapWaitsBehindAnotherWriteToSlowDisks` sends the swap once more after that error, if the lead has really moved. A second reader asked for that condition, since a roll that is too old gets the same error. A timeout still fails it. The product did not change, and the failure was not provoked again.
