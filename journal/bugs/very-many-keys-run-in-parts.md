# In database 0, a command of very many keys runs in parts within one shard

Status: open.

**Found by** a comparison of the manual with its earlier promises.

**How it shows.** `MGET`, `EXISTS`, `TOUCH`, `DEL` and `UNLINK` of over 1,000 keys ran in parts, even with one tag. A reader could see a state that never existed, or half a delete.

**What is fixed.** From feature level 6, keys of one shard go in one request, as in [a numbered database](../many-keys.md), up to 10,000 keys and 4 MiB. `TestADeleteOfManyKeysOfOneShardIsOneEntry` and `TestACommandWithManyKeysIsAtomicInOneShard` show it. Such a command holds up its shard as long as it does there. An `MGET` whose values prove too large is read once in vain.

**What is left.** Beyond that size, or with keys of several shards, it still runs in parts. One request of 100,000 keys would hold up a shard for about half a second, and a refusal would break the promise of 131,072 keys. Reading the parts from one pinned position was not tried, and would not help a `DEL`.

**Test.** `TestADeleteOfEvenMoreKeysOfOneShardIsOneEntry`.
