# A shard waits after a restart of the store, although most of its nodes run

Status: a limit, for a dead node's first minute and in a group of three. After that minute the node [is excused](../what-a-recovery-waits-for.md), and `--no-snapshot-restores` ends the wait in any case. The rest of this page is about the limit.

**Found by** the tester of the core.

**How it shows.** A group has five nodes, and a follower is down. The primary stops just as a control member restarts. Both secondaries and the other follower run, and yet the shard takes no write.
On real processes, with two control members of three restarted, none came in 20 s, and one came 0.4 s after the follower was started. With the follower up, the failover took 1.1 s. Release `c8817e44` waits too.
`status` says that it waits for the silent nodes, and nothing is lost. The manual said that most of the nodes would do, which is one too few in any odd group of five or more.

**Why it stays.** Half of the witnesses, rounded down, may witness a swap (S10), so the two silent nodes could have. Take a second run, in which they are only cut off from the other three, as is the store. They swap, the operator removes
two of the silent nodes, and a write is confirmed. Then they pause, and the store is restored from a snapshot. The three that answer have seen the same in both runs. In the second, going on gives an epoch out twice and drops that write, so P1 and P5 forbid it.

The two counts must add up to more than the group, so lowering one means raising the other. Both were built in the simulator.

| Option | Result |
|---|---|
| A bare majority is enough after a restart. | The wait ends. But the second run's epoch was given out again under 25 seeds of 25. |
| The same, and the half that witnesses a swap is rounded up. | The wait ends, and moves to a lone member, which then needs three nodes of five or four of seven with no fault of the store. Six stories of 143 failed, each because two nodes of five no longer took over. The manual promises that they do, and a node of the last release would still swap with the smaller half. |

**Narrowed.** A restart of the store now means that a control member started while the others had no majority without it. One member of three that restarts beside two which run on [no longer counts](../check-in-before-voting.md).

**Tests.** `TestThreeOfFiveFailOverAsTheStoreRestarts` is expected to fail, and requires that starting the follower ends the wait. `TestS10ThreeOfFiveWaitForTwoThatConfirmedAWrite` plays the second run, and fails with the first option.
