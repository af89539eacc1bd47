# With two of four hosts left, `remove` misled and then waited without a reason

Status: fixed.

**Found by** the developer who followed the manual's way out of that state as typed.

**How it showed.** Removing both dead nodes was refused with "add a node first", although removing one brings writes back. Removing one did so, but the command then showed "copies left 2" for good.

**Cause.** A node leaves its group only once every shard there has three other members, since its copy may be needed until then. Nothing said so.

**Fix.** The refusal says to name fewer nodes. The progress of `remove`, `drain` and `status` names the shards that lack a member, and says to start or add a node. The wait itself stays.

**Test.** `TestARemovalSaysThatItWaitsForAThirdMember`.
