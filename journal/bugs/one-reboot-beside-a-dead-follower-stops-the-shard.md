# One member's reboot beside a dead follower stops a small group

Status: a limit, for a dead node's first minute and in a group of three. After that minute the node [is excused](../what-a-recovery-waits-for.md), and `--no-snapshot-restores` ends the wait in any case. The rest of this page is about the limit.

**Found by** the tester of the fixes to the core, on real processes. It is a cost of [the fix for a loss](rollback-past-a-killed-member.md), and release `c8817e44` went on within 5 s.

**How it shows.** A group has three to five nodes, and a follower is down. A member's machine reboots together with a control member, and the store has no majority meanwhile. The shard then serves nothing until the follower starts or is given up, although the other members have run on.

**Why it stays.** In such a group, one member and one follower can witness a swap. So take a second run, in which those two and most of the store are only cut off from the others. They take the shard over, and on three hosts they confirm a write. On more hosts they do once the operator has removed the silent nodes, as `status` advises. The follower then stops, and the member and the store are restored from snapshots. The nodes that answer have seen the same in both runs. In the second the follower is an intact member, so P1 forbids going on. `TestS10TwoOfFiveConfirmAWriteOnceTheOthersAreRemoved` plays that write.

| Option | Result |
|---|---|
| Excuse two such nodes wherever a write needs three disks | Built in the simulator, where it ends the wait. But the two commit a start entry even with no removal, and their epoch was given out again in three seeds of three. `TestS10MembersThatRanOnWaitForTheWitnessOfARestoredOne` guards against that. |
| The same, and skip their epochs | Not built. A gap as wide as a rebuild's would outrun their swaps. But the write after a removal is still lost, and the higher epoch would then overwrite its last copy. |
| Three witnesses for a lone member's swap | Not built. Two surviving hosts of four or five would then serve no reads, and would need an accepted loss to write again. |

A group of six does not wait here, unless [a whole region is down](../what-a-recovery-waits-for.md#a-reboot-after-the-loss-of-a-region). Nor does one whose control store keeps its majority, since the member is then replaced first.

**Not narrowed** by [the check-in of control members](../check-in-before-voting.md), since the store has no majority meanwhile.

**Test.** `TestOneRebootBesideADeadFollowerStopsNoShard` is expected to fail.
