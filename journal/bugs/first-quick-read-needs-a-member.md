# A follower refused its first quick Redis read if the members had just fallen silent

Status: fixed.

**Found by** the tester of client libraries, as a lead, and shown in the simulator.

**How it shows.** All three members are paused. Half a second later a follower serves a Go client, but gives `STALE` to a `READONLY` read, although its copy is under 5 s old.

**Cause.** Such a read needs [another host's word on the time](k13-stopped-clock-reads.md), and a host can speak only for proofs from after its first answer. A node kept in touch with its neighbours only for a minute after such a read. Otherwise it may have timed itself by the members alone.

**Fix.** Every node now pings the next four hosts of its region about every 3 s, so that one of them is no member. At first it took the next four nodes, and the tester of this fix showed that those can share one member's host.

**Cost.** Four more links and about one ping a second for each node. A region with no host but the members' still has nobody to ask.

**Test.** `TestR6AFollowersFirstQuickReadIsServedWhileTheMembersAreSilent` and `TestNeighboursAreOnDifferentHosts`.
