# A Go client asks the same four stale followers for ever

Status: fixed.

**Found by** the tester of clients.

**How it showed.** Six of a group's nine followers were cut from the other servers. About one client in eight then got `ErrStale` for every read, although six copies were fresh.

**Cause.** In a group of over nine, a pass over the followers ends after four. A refusal left no mark on a node, so the next pass took the same four.

**Fix.** Once a read has been refused for 2 s, the router tours the other nodes with a spare copy of it, one region at a time and the members last. It moves to the first that serves.

**Cost.** While a whole group is stale, each reading client dials one more node every 1.5 to 6 s, within its budget for dials, and then hangs up.

**Test.** `TestReadsFindTheFreshFollowerBehindFourStaleOnes`.
