# A loss that was accepted for one shard lifted the guard of all

Status: fixed.

The tester of recovery rolled the control store back, and ran `cascade recover --shard 0 --members-stopped --accept-loss`. Shard 1 was waiting for its late members.
Its evicted secondary took over at once, and its later writes were lost.

The waiver of rule S10 was one key for the whole cluster, and `--shard` did not limit it.

With `--shard`, and for each shard that it promotes, `recover` now stores a waiver for that shard and that restart of the store. Without its flags it shows its proposals
even while swaps wait for vouches.

A node of an earlier release does not read these waivers, and goes on waiting until `recover` is run without `--shard`.

`TestALossIsAcceptedOnlyForTheNamedShard` and `TestAWaiverCoversItsShardsForOneRestart` show it.
