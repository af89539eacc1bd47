# A burst of large writes raised the collector's limit

Status: fixed.

**Found by** CI, in which `TestABurstOfLargePutsStaysWithinMemory` saw 1.25 times `--memory`. A review of the code traced it.

**How it showed.** A thousand clients put 1 MiB each through one follower of 256 MiB. On four busy cores its peak was 0.99, 1.05 and 1.25 times the setting.

**Cause.** After each collection the limit rose to 1.2 times the live heap. That figure includes all that was allocated while the collector marked, so the peak was the worst of hundreds of noisy samples.
The garbage came from the frames. Each grew through three buffers, and a newcomer evicted those that were nearly whole, whose clients then sent them again.
The C heap was also three times what the limit allowed for, and a primary kept 64 MiB of waiting writes whatever its setting.

**Fix.** [The decision](../the-collectors-limit.md) has each step with its figures.

- Only what every collection has found for 3 to 6 s raises the limit past the memory that is free. Above three quarters of it the node reads few large frames, and refuses large writes.
- What the process has outside Go's heap is measured after each collection.
- A large frame is charged at its declared size, waits in line for room, and is allocated once.
- A primary's waiting writes may take a twelfth of its memory.

**Cost.** On four busy cores, 346 to 382 of the puts were confirmed, against 457 to 620, and the rest were refused sooner. The peak was 0.85 to 0.87. Floods of small Redis writes at such a node lost 11 to 21% of their rate.

**Tests.** `TestNoisySamplesRaiseNoLimit`, `TestWhatIsMeasuredOutsideTheHeapLowersTheLimit`, `TestLargeFramesWaitInLineAndEvictNobody` and `TestWhatWaitsAtAPrimaryFollowsItsMemory`. The burst's test now also needs a confirmed put, during the burst and after it.
