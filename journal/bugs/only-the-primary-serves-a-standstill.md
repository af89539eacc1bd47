# Of two surviving hosts with an inherited write, only the primary serves reads

Status: open.

**Found by** trying [the fix for those reads](inherited-write-stops-reads-on-two-hosts.md) on real processes.

**How it shows.** The secondary refuses every read. In a group of five, its clients and the Go client went on to the primary within 0.2 s. In a group of 14 with twelve nodes down, it sent Redis clients to a dead node, and `cascade get` gave up after 15 s, in two runs of two. Release `c8817e44` needed 14 s for that command. In one of those runs, a read of a key with a lifetime also timed out on the primary, which is not explained.

**Cause.** Only the primary knows of its standstill, so the secondary has no proof. A client also dialled every follower before any member, at one dial in 1.5 s.

**Narrowed.** With six nodes down and no follower connected, a client that is in no crowd now asks the members. In the group of 14, `cascade get` then took 7.9 to 9.5 s in three tries. The secondary's first forwarded read still timed out, and its second was served. The key with a lifetime was served too. `TestReadsFindTheMembersOfALargeGroupWhoseFollowersAreDown` shows it with 63 nodes. The cost is that a client which has lost three regions may read from a member for a while, although far followers run.

**Not tried.** The secondary has the same entries, so a new message could give it the standstill's position and date.

**Test.** `TestBothOfTwoHostsServeTheKeysThatAnInheritedWriteLeavesAlone` is expected to fail.
