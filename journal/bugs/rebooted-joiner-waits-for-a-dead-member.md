# A shard waits for a dead member, if a rebooted joiner could have gone on with it

Status: open. [`--no-snapshot-restores`](../what-a-recovery-waits-for.md#without-restores) ends the wait.

**Found by** working out what is left of [a wider wait](rebooted-joiner-stops-failover.md), and shown in the simulator. It is a cost of [the fix for the heir of an unheard win](heir-of-an-unheard-win-goes-back.md).

**How it shows.** One secondary stalls, the primary sends a swap that puts a joiner in its place, and the control store goes down before it answers. That secondary returns, the other one dies, and the joiner is rebooted.
Once the store has restarted, the shard serves nothing until the dead member starts or is given up. `cascade status` names it.
By the same count it waits if the sync set had only two members, or if the rebooted and the silent nodes are half of a proposed config's witnesses.

**Why it stays.** In a second run the first swap lands. The secondary that it kept and the joiner are a majority of that config, so they take over and confirm a write. Then the joiner and the store are restored from snapshots.
The intents are the same in both runs, and a restored disk looks like a rebooted one. The third story of `TestS10TheHeirOfAnUnheardWinMayHaveGoneBack` plays such a run, in which one follower is silent too.

**Left to try.** The rule is wider than that proof in two ways, and neither was built.
The shard also waits if the first swap was only intended and never sent, as when the store was down already. The proposer knows that, although its intent does not say so.
And where a write needs three disks, a follower would have seen the takeover, so a shard might go on once they have all answered.

**Narrowed.** A restart of the store now means that a control member started while the others had no majority without it. One member of three that restarts beside two which run on [no longer counts](../check-in-before-voting.md).

**Test.** `TestAFailoverOutlastsARebootedJoinerAfterBothSecondariesFailed` is expected to fail.
