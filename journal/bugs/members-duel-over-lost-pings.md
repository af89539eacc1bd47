# Two members deposed each other every few milliseconds after a cut had healed

Status: fixed.

**Found by** a sweep of `TestRenewing` on new seeds.

**How it showed.** The lane of the pings healed later than that of the entries. Two members then took the shard from each other 40 times in a quarter of a second, and neither had time to recruit. Nothing was lost.

**Cause.** A deposed primary leaves an unheard successor 2 s. Any entry counted as hearing it, while the suspicion rested on pings that were still unanswered.

**Fix.** If the case against the successor is its silence, the 2 s hold until it has answered a ping.

**Cost.** If a successor freezes before its first answer, the node that it deposed waits up to 2 s before it takes over.

**Test.** `TestS7TwoMembersThatMissOnlyEachOthersPingsFightNoDuel`.
