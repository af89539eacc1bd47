# Followers kept dialling every member of a control store that was down

Status: fixed.

**Found by** the run at full size, and a reading of the code afterwards.

**How it showed.** While the store was down, nodes took 7% more processor time, and 562 reads failed. No link between the dials and those reads has been shown.

**Cause.** Each call made a client dial all failing members at short intervals, which is meant for a failover. A follower that called once a second made 15 dials a second.

**Fix.** A follower that keeps one connection dials the members in turn, one every 600 ms, whether or not it makes calls. That is 1.7 dials a second, or 5,000 from 3,000 nodes.
It can be no slower, since it must reach any majority of five within `VouchGrace`.

**Cost.** Such a follower, or a node that has no layout yet, finds a store that returns up to 1.8 s later.

**Test.** `TestAFollowerDialsADeadStoreSeldom`.
