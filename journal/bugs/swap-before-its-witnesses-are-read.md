# After a restore of the store, a swap goes ahead before its config's witnesses are read

Status: fixed.

**Found by** random stories of changing holders around a rollback, in 3 of about 3,000 runs. It has not been tried on real processes. `6e8a7280` has it too.

**How it shows.** A primary stores a config with new witnesses, and is cut off before it hears of its win. A later layout, which it has, drops those witnesses again. A secondary takes over with them, and confirms a write.
The store is restored to just after the primary's win, that secondary is restored too, and the new witnesses stay silent. The old members then give the epoch out again, and go on without the write.

**Cause.** Until a node has read a config's witnesses from the store, the holders in its own layout stand in for them. One way to allow a swap demanded the real list. The other did not: every member has vouched, and one of them at second hand.
The proposer had only just adopted the config, so it looked for silent nodes among its own holders, and found none. An intent needs only an fsync, and can be ready before a read of the store.

**Fix.** No swap is allowed without the real list, unless every listed run has vouched at first hand.

**Cost.** Such a swap may wait for a read of the store that is already on its way, and is repeated within a quarter of a second. The winner of a config knows its list without a read.

**Test.** Without the fix, `TestS10ASwapWaitsUntilItsConfigsWitnessesAreKnown` fails under 16 seeds of 25. With it, it passes under 100. In my first two forms of that story the read came back before the last member had vouched, and they passed without the fix.
