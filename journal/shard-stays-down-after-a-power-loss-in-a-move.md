# A shard stayed down after a loss of power during a move

Status: seen once, and not explained. No test shows it.

**Found by** the tester of the fixes to the protocol, on `238d7a16`.

**How it showed.** Twelve nodes ran under many faults, with emptied and old folders among them. All power failed 3.7 s after `cascade rebalance --followers 3`. One shard then answered nothing for the remaining 300 s, through further restarts and 70 s with no fault.
Its move said "switching, waits for nodes n4, n6". One confirmed write could not be read back, and was not shown to be lost. The logs were not kept.

**What was tried.** The guess is [a wait for a joiner's longer log](bugs/power-loss-during-a-join-demands-accept-loss.md), which has since been fixed. 62 more losses of power during moves did not repeat it on that build. The same drill passed once on the fixed one.
About 630 simulated losses of power during a split passed both with that fix and without it, so nothing shows that it was the cause.
