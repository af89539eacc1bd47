# The simulator's operator accepted a loss on a shard that had a primary

Status: fixed. The fault was in the simulator, and not in the cluster.

**Found by** new seeds of `TestRandomSnapshots`, two of 650.

**How it showed.** A shard never became calm. In seed 961947322 the operator stored a config behind the back of a well sync set. In seed 3813017000 it did so every 250 ms, so no primary had time to start.

**Cause.** A restored disk counts as not intact until it has caught up, even for a run that began after the restore. A rebuild had just made such a run the primary, so the operator saw no survivor.

**Fix.** The operator leaves a shard alone while such a primary runs. The shard must then recover with no accepted loss, and both seeds do.
