# A stuck live lane let healthy followers run out of proof

Status: fixed.

**Found by** the simulator, whose check of lasting faults excused it.

**How it showed.** A primary answered pings and heard no acknowledgements. With its members in several regions, the failover took longer than the 5 s that a proof lasts.

**Cause.** The primary gave its role up only after a wait for each cause of failure in turn.

**Fix.** Rule S16, by which a primary without progress offers its shard whatever the cause, ends that in time. The check no longer excuses this fault, and held on 3,306 new seeds. Between far regions [it can still be too late](stuck-lane-outlasts-a-proof.md).

**Cost.** None beyond that of S16.

**Test.** `TestAStuckLiveLaneLeavesNoFollowerWithoutAProof`.
