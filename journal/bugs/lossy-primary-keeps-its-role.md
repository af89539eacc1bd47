# A primary that lost packets kept its role, and evicted healthy members

Status: fixed.

**Found by** a tester of the core, as a lead.

**How it showed.** With 20% of the primary's packets dropped each way, writes fell to a tenth for 40 to 55 s, and one client had none confirmed for 13.6 s.
The primary replaced up to five healthy secondaries as silent. It lost its role only when both secondaries happened to miss it at once.

**Cause.** TCP hides loss as stalls of random length. The primary was seldom silent and never late throughout, and it still made progress.
It counted as busy, but each new member restarted the 40 s after which a busy primary hands over.

**Fix.** A late answer is the link's fault if a later ping to another node was answered on time meanwhile, which a node that is short of processor time would not see.
A primary hands over once both secondaries' links have had three such stalls in 10 s, and neither has said that it is busy for 2 s.
Its successor does so only after 40 s, once it has been calm, so loss that is everywhere moves a shard once.

In five runs in one region, with 10 or 20% lost, the handover came after 7 to 12 s, and writes were then back at their rate. In one run across three regions it took 21 s.

**Cost.** Healthy members can still be replaced in those seconds. A primary whose own steps are late as well waits its 40 s.

**Test.** `TestAPrimaryThatLosesPacketsHandsOver` in `internal/lab/sim`, with two more in its file for the other side.
