# A rebuild could take an emptied joiner for a new node

Status: fixed.

**Found by** reading what the planner may do during an unfinished rebuild. It was not shown on real processes.

**How it would show.** A primary and its joiner confirm writes alone, and both lose their disks with the store. The rebuild's layout is older than the joiner, so the planner adds it as a newcomer. `recover` counts one lost disk, and asks for no flag.

**Cause.** An empty copy counts as intact while its node is still arriving, and that was read from the layout alone. The planner's other steps need a shard that takes writes, or only add nodes, so they cannot hide a holder.

**Fix.** A node that the last remembered config or an intent names is never taken to be arriving.

**Cost.** A joiner that had yet to get its copy counts as a lost disk, unless it is known never to have had another folder.

**Test.** `TestAFormerJoinerIsNoNewcomer`.
