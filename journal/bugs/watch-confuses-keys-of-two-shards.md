# `WATCH` on an absent key confused it with a key of another shard

Status: fixed.

**Found by** the tester of the core, in a record of random requests with no fault.

**How it showed.** `EXEC` ran although its watched key had been created and deleted. It also failed 100 times of 100 on a key that nobody had touched.

**Cause.** A node keeps all of its shards' deletions in one map, and kept them apart only by the seed of a hash. For names of 3, 7 or 8 bytes, xxh3 does no more than XOR the seed into the name, so small seeds give exact collisions. With 86 shards, 4% of 8-digit keys had a partner.

**Fix.** The map's key holds the term and the kind of deletion beside the hash. The other seeded hashes chain a previous hash, or only rank nodes.

**Cost.** About 2 MB more on a node whose primaries delete many keys.

**Test.** `TestATermSeesOnlyItsOwnDeletions`.
