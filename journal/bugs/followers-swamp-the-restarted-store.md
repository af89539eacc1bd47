# Followers swamp a control store that has just restarted

Status: open.

**Found by** [the run at full size](../full-size-on-all-groups.md).

**How it shows.** After a loss of all power, the groups of 3,000 nodes waited 15 to 20 s for the store. On one machine, with real members and 768 stand-ins for nodes, each node made 9 to 11 handshakes, and the last sync set was whole after 25 to 34 s. Without the followers that took 11 to 14 s.

**Cause.** `pool.redial` and `hearAgain` dial every member that has failed, even for a follower that is connected, and after a loss of power all have failed. A handshake is given up after 2 s, and `pool.race` moves to another member after each timeout.

**What was tried.** A trial kept a follower at the first member that it reached, with longer timeouts. Three runs had 1.6 to 2.5 handshakes for each node, and took 16 to 23 s. It is not in the code, since a follower could then stay at an isolated member for 20 s. Serving the members of sync sets first is untried.

**Test.** `TestAFollowerConnectsOnceToAStoreThatHasRestarted`, which is expected to fail. It counts one follower's connections, and does not time a fleet.
