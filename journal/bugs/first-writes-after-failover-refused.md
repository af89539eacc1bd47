# Reads of the first writes after a slow failover were refused

Status: fixed.

**Found by** the runs on separate machines, in which 7.5% and 9% of lag samples were late or refused after the primary died.

**How it showed.** All 302 samples of the second in the middle of the gap were refused, although none took over 950 ms in the end.

**Cause.** A copy that has had no proof for 1.5 s waits 50 ms for a read, and not 800. After a longer failover that was every follower. The writes that had waited reached their clients
a few hundred milliseconds before they and the next proof had come down the tree.

**Fix.** The short wait now holds only for a read that lacks a proof. One that lacks only a position waits as usual.

**Price.** A follower that is cut off holds such a read for 800 ms during its first 5 s, and not only its first 1.5 s.

**Test.** `TestAReadOfAWriteGetsItsWholeWaitAfterASlowFailover`. The cause is from the code and the times of the samples, since the generator does not record why one was refused.
