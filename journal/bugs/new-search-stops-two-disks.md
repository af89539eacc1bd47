# Each new search for a joiner stops a shard that commits on two disks

Status: open.

**Found by** a rerun of [the union of two groups](uniting-groups-stops-writes.md), on links of 50 Mbit/s. `6e8a7280` has it too.

**How it showed.** Two groups of three hosts had each lost one. While they copied each other's shards, writes stopped up to four times, for about 3 to 4 s each. In some runs a healthy primary was deposed because it "made no progress", and the gap was 7 to 8 s. Nothing was lost.

**Cause.** On three hosts, a primary commits on two disks once its search for a third has failed (S12). Only that search remembered so. A new one began whenever the layout brought another holder, or the list of sound members changed.
The copy delays the secondary by some 300 ms, so it was found slow, and later well again. Each time, the primary committed nothing until the new holders had once more failed to catch up, which takes 2.5 s or up to a second more.
That is about when a secondary accepts the shard from a primary without progress (S16), so chance decided. The successor then made the same search from the start.

**A fix that was taken back** is in 4ab2fc52. A new search takes over the concession, if the config has two members, both were members when it was made, and both still acknowledge. The shard then goes on as it does when a third host returns: commits wait for a joiner once that has caught up.
A new primary, a new member, or a shard that has come to need three disks gets no concession this way.

The builds ran side by side, four or six clusters at a time, on seven processors that other work shared.

| Build | Runs | Runs with such a takeover, and their gaps | The longest gap of each other run |
|---|---|---|---|
| `6e8a7280` | 24 | 1, of 7.6 s | 2.6 to 4.9 s |
| `973b8838` | 24 | 4, of 6.6 to 8.2 s | 2.7 to 5.6 s |
| The same, with feeds to a fellow member only while under 32 KiB wait on the lane | 8 | 0 | 2.6 to 3.8 s |
| `973b8838` with the fix | 9 | 0 | 0.8 to 2.0 s |

Four against one is within chance. With [the earlier runs](../final-check-of-old-bugs-and-releases.md#a-copy-on-a-narrow-link-caused-a-failover), which were not side by side, it is 9 of 34 against 2 of 36. So the newer builds may well have met it more often, and why was not found.

**Wrong guesses.** I first blamed lost packets, but the secondary's link dropped none during the first gap. Then I blamed the live lane, on which appends wait behind up to 2 MiB of another shard's feed. The third row tried that, and the gaps stayed.
That queue is real, and is one reason why the secondary seems slow. A backlog gets there if it has at most 256 entries, however large, or if the parent is itself catching up. It was left, since a limit so tight could also slow a catch-up on a fast link.

**Why it was taken back.** When a new holder already has a current copy, the fix confirms writes on two disks until that holder has joined. That breaks S12, as seed 914495403 of `TestRandomWithoutRestores` showed.
A fix must keep the concession only while no new holder is current.

**Test.** `TestS12TwoDisksCommitWhileTheirSecondaryIsSlowAndRecovers` and `TestS12TwoDisksCommitWhileANewHolderCatchesUp` in the simulator. They are expected to fail, with gaps of 2.9 and 3.1 s.
