# The repair after a restart of everything

**Problem.** With 54 nodes on four full processors, the first repair came after over 20 s in three runs of `6e8a7280`, and after 11 s in one of `c8817e44`.
On 24 machines the takeover came 5.6 s after the restart. The sync set was whole 2.5 s later, with a follower in a restarted member's place, and a third swap undid that.

## What traces showed

- **The second swap was a wide one.** A new primary looked for its two joiners one after the other. If a restarted member was late, it took a follower, and that swap waits for [28 witnesses](one-claim-for-a-cohort.md).
- **Its claims had rosters.** The winner did not yet know its config's witnesses, so each shard's claim named all 63 nodes, and each answer repeated them. Decoding those was 6% of the primary's profile on separate machines.
- **The canvass never ended.** After a restart of the store, a proposer asked every follower again four times a second, until a second after its swap was allowed.
- **On one machine, the replay is the largest part.** It was 8 s of all nodes' processor time in the first ten seconds, and handshakes were 3 s. Half of the replay was one read of the log for each entry.

## The changes

The simulated runs are `TestTimeline` with `-slice.fault blackout -slice.cores 0.15 -slice.hiccup 0`, under twelve seeds. The nodes start 4 to 6.5 s after the loss of power. Each row includes those above it, and the first has the cheaper claims already.

| Step | Seconds from the loss until the sync set is whole: mean, worst | Runs that took a follower |
|---|---|---|
| Before | 12.2; two runs not within 15 | 5 |
| A follower that has answered is canvassed again only after a second, and not once the swap is allowed. | 11.6; not within 15 | 3 |
| A new primary asks all restarted members back at once. | 11.5, 14.0 | 1 |
| A winner knows the witnesses that it has stored, and nobody claims with a roster only because those are unread. | 11.5, 14.2 | 0 |

The takeover itself stayed at 10.2 s. Its successor's machine spends about 2.5 s on handshakes and 2 s on frames, in asking the followers that a recovery must hear.

The real runs had 54 nodes and a crowd of 600 clients on four processors, with members held to 0.3 cores from the takeover. The machine's disk was shared with other work. Cells are seconds from the restart, in two runs each.

| Build | The last node has started | The sync set is whole |
|---|---|---|
| `c8817e44` | 7.8, 7.2 | 10.1, 9.8 |
| `6e8a7280` | 7.7, 8.8 | 9.8, 13.4 |
| With the changes above | 8.7, 8.2 | 11.3, 11.0 |
| The replay also reads the end of the log once | 7.1, 5.9 | 9.2, 7.5 |

**So a doubling was not reproduced,** and only the last row stands out from the noise. In every build the takeover came 1 to 3 s after the last start, although the members had been up for five seconds or more.
A member has a fiftieth of the machine, and its handshakes with the whole group take that. `6e8a7280` can also need the answers of half of the followers, where `c8817e44` did not, so a slow start of those costs it more.

With the members' share lowered until calm writes were 120 ms late, one later run on the four processors needed 15 s for the repair. So 10 s is not assured where all nodes share one full machine.
On 24 machines, the sync set was whole 5.6 to 6.9 s after each of three restarts, against about 8 s before.

## What did not help

| Tried | Result |
|---|---|
| A cohort counts as large by its shards times its holders, so that only one member asks the followers. | The simulated mean rose from 11.5 to 11.8 s. The one that asks is the bottleneck. |
| A restarted member takes a running member's pongs for its reports, in any cohort. | 11.5 s, as before |
| A restarted member claims from followers only once it proposes. | 11.3 s, which is within the noise |
| One handshake of a process computes at a time, so that a step which loses the processor does not wait behind hundreds. | On real processes the sync set was whole after 10.7 and 8.0 s, against 9.2 and 7.5. |
