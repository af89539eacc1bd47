# A short read restarted a client's wait

Status: fixed.

**How it showed.** In about 5 of 800 runs on a machine that stalled, `TestAPipelineStopsWhenItsClientTimesOut` saw two to four writes start for a client that had closed. It allows one.

**Cause.** A pipeline counts as slow once its client has been owed a reply for a second, and only then probes for a hang-up behind unread input. That wait began anew after any batch whose read had left room in the buffer, which was taken to mean an empty socket.
But a reply that stalls makes the connection read ahead for a moment, and the next batch then takes just those bytes. A trace showed a batch of 9,051 bytes that counted as the last, with 100,285 in the socket. One such batch was forgiven, and two in a row were not.
A read over TLS ends with the 64 KiB of its records, so it had the same effect on every long pipeline.

**Fix.** Only a small read of the socket itself shows that it is empty. After any other, the kernel is asked. `TestABatchWithRoomToSpareMayNotBeThePipelinesLast` has each case, and needs no clock.

**Measured.** Random stops of the process did not bring the failure back in over 10,000 runs. A build that reads 8 KiB ahead before one reply in twelve did: the old rule failed 101 of 1,600 runs with two to four writes, and the new one none.

**Not chosen.** Judging at the end of each batch would cost every batch a system call. A client that shares one connection nearly always has input waiting by then, so its wait would never end.
