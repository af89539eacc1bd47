# A member that was away held up two restarted ones for 7 s

Status: fixed.

**Found by** a new seed of `TestRandomWithRestingShards`, in which writes returned after 10.25 s.

**How it showed.** A member's machine seems to have been away (S19), both others have restarted, and one of those has a higher log. The first may not take over, and a recovery does not count its answer until it has drawn a new boot. It did so after 7 s.

**Fix.** Those 7 s are the turn of a member that has run on, and spare the node the loss of all its roles. If every other member has restarted, it now waits only 1 s, for the reports of its other shards. No promise rests on either time, since a node may restart at any moment.

| Option | Why it was not taken |
|---|---|
| The member fetches the higher log, and goes on as a survivor. | It would need no new boot. But only a recovery compares the result with the watermark (S9). |
| A recovery counts its answer at once. | The shard would still need the new boot if the other disks are damaged. |

**Cost.** A restarted member whose disk is whole used to take over after about 4.5 s, and the node then kept its roles in other sync sets.

**Test.** `TestAMemberThatWasAwayHoldsUpNoRestartedOnes`.
