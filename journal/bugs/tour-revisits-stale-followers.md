# A tour visited followers that had just refused

Status: fixed.

While a client's usual followers are stale, it visits one other every 1.5 s. It left out only those that the present read had asked, and a read that has no budget asks just one.
So it spent half of its visits on the usual ones. With 200 ms timeouts, finding the one fresh follower took 7.9 to 10.9 s in 20 runs.
A tour now leaves out any node that has refused lately, and the same search takes 5.2 to 6.2 s.

**Test.** `TestReadsFindTheFreshFollowerBehindFourStaleOnes`, which failed 7 times in 36 before.
