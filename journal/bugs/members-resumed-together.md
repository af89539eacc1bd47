# Members that are resumed together go on in their old epoch

Status: open, and [beyond the fault model](../../docs/guarantees.md#what-goes-undetected).

**Found by** `TestRandomSnapshots`. It has been shown only in the simulator.

**How it shows.** A follower becomes a member, and stays away later. Every member of the config before is then resumed from a snapshot of its memory, or was paused through the change. They acknowledge each other, and commit without the new member's writes. A resumed primary that reaches no such set commits nothing, but it can log entries of its old epoch, which a rebuild may then rank above the new member's last ones of that epoch.

**Why it stays.** Take two runs in which the store and that follower are out of reach. In the first, the members' machines are saved together, and later resumed. In the second they are saved, go on to admit the follower and confirm a write, and are resumed from what was saved. The members have the same state, clocks and messages in both, and any sign of an absence is in both. A shard whose members are well must go on without the store and without a follower, so they commit in the second run too. No rule about swaps helps, since they need none.

**That is a choice, and no proof that a fix is impossible.** Where the machines show a sign of their absence, the members could commit nothing until the store has confirmed their config, and after its restart the witnesses too. Only a step of their clocks while those are out of reach would then stop a shard, and [a like wait](clock-step-and-one-death-strand-a-shard.md) is accepted already. That has not been tried. With no sign at all the loss is forced.

**Test.** `TestMembersThatAreAllResumedGoOnInTheirOldEpoch` is expected to fail.
