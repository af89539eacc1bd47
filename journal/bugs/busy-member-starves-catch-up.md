# A busy member hardly fed the far followers that were behind

Status: fixed.

**Found by** `TestSlice`'s power loss, under 20 new seeds. Under three of them, up to a quarter of the copies refused reads until 25, 32 and 39 s, though their parents were current. No answer was wrong.

**Cause.** A member [slows its catch-up](../catch-up.md#a-narrow-long-link) to 1/256 while its pings to a far child queue for over 50 ms. A member that is short of processor time reads every answer that late, so it never left that floor.
And the budget was counted for each pump, as if one came every 2 ms. Such a member makes few steps, so it sent about one entry or one slice in each.
The children then gave up on their head and attached to the member, which divided that budget again.

**Fix.** The member takes its own slack off the queue that it sees. A late pump also gets the budget of those that were missed, up to one whole pump's, so no step is longer than a step could be before.

The table gives the seconds from the power loss until 99% of the copies serve for good, with 86 shards.

| Option | Seed 302 | 310 | 317 |
|---|---|---|---|
| Before | 39.1 | 32.2 | 25.4 |
| Late pumps make up for missed ones | 23.6 | 28.2 | 12.6 |
| Its own lateness is no queue | 17.3 | 19.3 | 10.2 |
| Both, as chosen | 16.8 | 19.0 | 10.0 |

A smaller cluster shows it under nearly every seed. Twelve nodes with 16 shards had steps up to 100 or 200 ms late, and one region was cut off for 8 s. The members' uplinks had 1 MB/s, 2 MB/s or no limit, and each case ran under ten seeds.
Before, the region still refused some shards 40 s after the cut in 58 of the 60 runs. Now it serves all after 1.1 to 3.6 s, and no sync set changes.

**Cost.** A member that is busy and also has a narrow uplink lets that queue grow by its slack, which is at most 1.5 s, and commits wait behind it. The longest gap between writes in those runs was 0.75 s at 1 MB/s, against 0.50 s with no limit.

**Not shown.** On separate machines, reads came back [later than writes](../rig-runs.md) after a power loss. This may be a cause, but all figures here are the simulator's.

**Test.** `TestT5ABusyMemberBringsARegionUpToDate` in `internal/lab/sim`.
