# Far followers can run out of proof when a primary hears only pings

Status: fixed.

**Found by** the review of the tests, which played every story under more seeds. The story of [the stuck live lane](k43-stuck-live-lane.md) failed on 1 seed of 100.

**How it shows.** The primary answers pings and hears no acknowledgements, and each node is in a region of its own. Healthy followers then refuse reads for a moment, just as the failover ends. No answer is wrong, and writes resume in about 5 s.

**Cause.** The waits add up to nearly the 5 s that a proof lasts. The primary's turn takes 2.5 s, and its successor takes 1 s to accept, 0.5 s to give the old primary up and the rest to recruit. A recruit that is a little further away makes it too late.

**Fix.** A primary that both secondaries have stopped acknowledging makes its offer a second earlier, so the successor's second ends with the turn. Only a secondary that gets its rounds takes the offer, and that one knows that it has answered them.

I first let every secondary begin its second before the offer came. That broke four stories, since the second is also when a primary evicts a single member that is silent on the shard.

**A busy secondary.** A sweep of `TestRenewing` showed a like case in one of about 2,200 seeds (4043007077). A secondary's live lane stuck while it and the primary both counted as busy, 9 s after the other faults had ended.
The primary had not dropped it when the proofs ran out, which fits the 5 s that busy members give each other.
With both short of processor time, a story shows it under every seed.

Any frame from a busy member prolonged the wait for it, and its answers to pings did so too. But a busy node reads its connections in turn. So load cannot hold back every acknowledgement of every shard
while five pings go there and back, one after the other. Such a member now gets the usual 2.5 s, and no allowance for load. Counting answers would not do, since a node that wakes from a stall sends a burst of them.

**Test.** `TestAStuckLiveLaneLeavesNoFarFollowerWithoutAProof` and `TestABusySecondarysStuckLiveLaneLeavesNoFollowerWithoutAProof`. The second passes 200 seeds.
