# After a failover, some writes waited seconds for a refusal

Status: fixed.

**How it showed.** With 63 nodes, `--fault kill-primary,pause-primary` had write gaps of 1.9, 3.5 and 3.8 s in three of nine pauses, though each sync set was whole after 0.8 s. New writes were prompt; those that the outage had left were not.

**A wrong guess** was that the busy client, which skips its forwarder, stayed with the frozen primary. Counts of each router's attempts showed it leaving after 0.25 s.

**Cause.** Two faults met.

- A forwarder remembered that a primary had stalled until that node confirmed a write. So a former primary began its next term as stalled, and all the waiting writes went into arrears.
- An idle forwarder connects to a restarted member only when writes return. It must refuse those whose clock reading is older than that connection (W4), but did so only as each left the arrears.
  A refusal spent room and earned none, so thousands trickled back to the client, and then queued again.

**Fix.** Such a write is refused at once, and a node that leads no shard has no stall.

**Figures.** With 12 nodes on six cores of a busy machine, the refusals had lasted for 1.8 s, and now end within 0.2 s. The longest gaps of three alternating runs were 1.29, 1.06 and 1.14 s before, and 1.02, 0.97 and 1.07 s after.
Gaps of over 1.5 s never showed on those cores.

**Tests.** `TestAWriteThatMustGoBackToItsClientWaitsForNoRoom` and `TestAFormerPrimaryDoesNotStartItsNextTermStalled`.
