# The test of a followed server did not wait for its import to stand still

Status: fixed.

**Found by** repeated runs on a busy machine. In one run of ten, `TestFollowingAServerWithTLSAndAPassword` waited in vain for two keys to expire.

**Cause.** The test sent SIGSTOP to the import, and at once gave the keys a longer life at the source. The signal takes a while to reach every thread. An import that still runs copies that change, rightly, and then the keys do not expire.

The cause of that run is inferred, since the test did not print the keys. In 457 of 1,131 further rounds the import had not stopped yet when the source had the change, but none of those failed. With the signal 30 ms late, both rounds failed in the same way.

The test also took one key's arrival for that of the others. But a new hash is copied at the end of its round, so the pause could come before it, or in the middle.

**Fix.** The test waits for a key of a later round, and then until the import has stopped. Its checks and limits are as they were, and the product did not change.

**Cost.** None.

**Test.** That test, which then passed ten runs of ten.
