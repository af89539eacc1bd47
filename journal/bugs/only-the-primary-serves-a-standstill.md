# Of two surviving hosts with an inherited write, only the primary serves reads

Status: fixed from feature level 4.

**Found by** trying [the fix for those reads](inherited-write-stops-reads-on-two-hosts.md) on real processes.

**How it shows.** The secondary refused every read. In a group of five, its clients and the Go client went on to the primary within 0.2 s. In a group of 14 with twelve nodes down, it sent Redis clients to a dead node, and `cascade get` gave up after 15 s, in two runs of two. Release `c8817e44` needed 14 s for that command. In one of those runs, a read of a key with a lifetime also timed out on the primary, which is not explained.

**Cause.** Only the primary knew of its standstill, so the secondary had no proof. A client also dialled every follower before any member, at one dial in 1.5 s.

**Narrowed.** With six nodes down and no follower connected, a client that is in no crowd now asks the members. In the group of 14, `cascade get` then took 7.9 to 9.5 s in three tries. The secondary's first forwarded read still timed out, and its second was served. The key with a lifetime was served too. `TestReadsFindTheMembersOfALargeGroupWhoseFollowersAreDown` shows it with 63 nodes. The cost is that a client which has lost three regions may read from a member for a while, although far followers run.

**Fix.** The primary sends each standstill's point and date to its secondary. That dates it as it would a proof (F4), checks that its log has the point, and works out from its own log which keys to refuse. It costs one small message a round, during a standstill only. In the group of 14 on real processes, the secondary then served ten reads of ten itself, in 0.1 to 0.3 s each.

**What no fix can serve.** The inherited writes' own keys stay refused on both hosts. In one run the old primary confirmed such a write and its notice was lost, and in another it never synced it. The two hosts hold the same in both. The old value is stale in the first (P4), and the new one is unconfirmed and on two disks in the second (P2, S12).

**Test.** `TestBothOfTwoHostsServeTheKeysThatAnInheritedWriteLeavesAlone` fails without the message. `TestRandomStandstills` checks every standstill of either host against the true history.
