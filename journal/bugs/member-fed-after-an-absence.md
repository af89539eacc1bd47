# A member that was fed after an absence recovers no shard

Status: a limit, which [the guarantees state](../../docs/guarantees.md#when-a-loss-must-be-accepted-for-nothing). The case that was found is fixed.

**Found by** a new seed of `TestRandomExcuses`.

**How it showed.** A follower's machine seems to have been away (S19). It is then fed commits, and becomes a member, all before its next proof. Every other member comes back with a damaged disk and a longer log. The shard waited for an accepted loss, although all members answered and one disk had every commit.

**Cause.** That member draws a new boot, and compares its commits with the log that it had before the absence. It lacked some then, so it takes its disk for one that has gone back (S9), and saves that verdict.

**Fix.** After an absence a node confirms that its config is the last. So an entry of a later epoch was logged after the absence, and follows all that the node may have acknowledged and forgotten.
If another member's log has such an entry, the recovery goes on from a complete log, and what the node was fed counts as its own. Every epoch begins with an entry, so that holds as soon as the primary has adopted the config that lists the joiner.

| Option | Result |
|---|---|
| What a follower is fed never counts against it. | A joiner is a follower too, and commits wait for it. It can be resumed while its swap is on the way. |
| The node's own log must have the later entry. | Built. It ended the wait in 4 seeds of 20, since that entry was still on its way in the others. |
| A node that was away joins only after a proof. | A primary that has lost its members gives no proof until somebody has joined. |

**What is left.** No log reaches a later epoch, because the others failed before they adopted that config, or because the node was a member already. In another run the node acknowledges two more writes, and is resumed from before them.
It is fed the first commits only, and the damage takes the last write from both others. The three then hold the same logs, and going on would give that write's version out again.
`cascade recover --accept-loss` goes on from the longest log. `--no-snapshot-restores` prevents the wait, but does not end one that has begun, since the verdict is on the disk.

**Tests.** `TestAMemberThatWasFedAfterAnAbsenceRecoversItsShard` shows the fix, and `TestAMemberThatWasFedAfterAnAbsenceWaitsIfNoLogIsFromAfterIt` the limit. In the random tests, the simulator's operator ends this wait only if its own record shows that the log lacked a commit at the absence.
