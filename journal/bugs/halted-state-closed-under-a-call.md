# A halted state was closed under a call that still used it

Status: fixed.

**Found by** one run of the state's tests on busy processors, which ended in a panic within Pebble.

**Cause.** When Pebble cannot write its manifest, every call that waits for it gives up and leaves its goroutine behind. Closing the state then closed Pebble under those that were still working.
The node was stopping with the disk's error anyway, so nothing was lost.

**Fix.** A halted Pebble is never closed.

**Test.** `TestACallThatOutlivesAHaltedStoreDoesNotPanic`.
