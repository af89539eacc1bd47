# The control store stalled after its leader was lost

Status: fixed.

**Found** [at full size](../full-size.md#the-run). A cut took eu-west, which probably had the leader. No swap landed for 7.8 s, and 16 groups took no write for 8 to 17 s. All four other members said that they had fallen behind, and the host of one was taking 40 to 60% of its time.

**Cause.** The starved member was the first guess, and is the smaller part. Each election set off a flood of writes.

1. The election failed each member's own read. It then found that the others served reads, took itself to be behind, and ended every node's watches.
2. Each node renewed its watch of the layout with two reads that had a nested transaction. etcd takes any such transaction for a write, and puts it into its log.
3. The slower the store became, the more members each of those calls went to, and each copy was another entry. The swaps waited behind them.

**Evidence.** Five members ran in five network namespaces, with TLS and the delays of `deploy/regions.json`, all on three processors. Beside them ran 1,500 clients that made a follower's calls, and 30 that made a proposer's.
The leader's region was cut off, and the next leader was stopped for half of its time, about 50 ms at once. Each of the 24 remaining proposers then read and swapped 86 configs. The clients were the product's, but not whole nodes.

| Build | Last swap, in three runs | Entries in the log | Members that fell "behind" |
|---|---|---|---|
| Before | 12.6 s, 17.5 s, over 30 s | 4,931 to 10,378 | 1 to 3 |
| With the first three fixes below | 5.6 s, 6.8 s, 7.1 s | 78 to 129 | 0 |
| With all four | 4.8 s, 5.6 s, 6.1 s | 64 to 163 | 0 |

With 500 followers and no starved member, the old build logged 753 entries and all four members fell "behind". With no followers it logged 107.
With 500 and a leader that was stopped for longer, it logged 1,285. New members with old clients then logged 343, and old members with new clients 105.

**Fix.**

- A node compares the layout's digest itself, so renewing a watch writes nothing.
- A member ends its watches only if a second read of its own, made beside the others', is still unanswered 250 ms after theirs, under the same leader.
- [The lead moves away from a slow member](one-slow-control-leader.md), and [a swap waits for a member that applies slowly](k48-slow-control-disks.md).
- A node that keeps a connection to every member waits for its read of configs as long as for a swap. After one timeout it used to ask the members in turn, the lost one too.

**Cost.** Nodes leave a member with a hung disk 250 ms later. Such a node logs that a silent store does not answer after 7 s, and not 1.2 s.

**Tests.** `TestRenewingAWatchOfTheLayoutWritesNothing`, `TestAMemberThatServesReadsAgainIsNotBehind` and `TestASwapOutlastsALostLeaderBesideAStarvedMember`.

**The last test fails about once in 100 runs** (4 of 350). Its starved member applies nothing for 2.4 s at a time, and an entry takes two of those turns. A swap usually commits before the first turn ends, and is answered after 4.8 s.
In both failures that were traced, an entry that changed no key committed within 0.2 s of the election, ahead of the swap's roll call. That call's linearizable read waits until the member has applied the entry, so the swap was proposed only after 4.8 s.
The roll call needs only the leader's word, and etcd offers no way to get that without the wait. A node's client would have asked the sound member too, but the test gives it only the starved one. It is not fixed.
