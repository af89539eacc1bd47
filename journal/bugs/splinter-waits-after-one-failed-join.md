# One failed join kept a shard out of its cohort

Status: fixed.

**Found by** `TestEightySixShardsOnSlowMachinesRecoverAsOne`, when a longer message shifted its timing. It showed under 1 seed of 24.

**How it showed.** After a loss of power, one shard of 86 took another third member than the rest. Its primary then invited theirs, read the answers seconds late, and dismissed that node.

**Cause.** Any such dismissal barred the node for the whole cooldown of a slow member, although it served the other 85 shards well.

**Fix.** The bar starts at half a second, and doubles with each try up to that cooldown. A node that cannot join is invited a few more times.

**Test.** The same one, with its seed and limits unchanged.
