# A rebuild took a half-erased copy for a whole one

Status: fixed.

**Found by** `TestRemakingFromAStaleLayout`, when the simulator's random streams changed. It was shown only there.

**How it showed.** A shard had moved away from a node, which lost power while it freed its copy. The control store was lost too, and was rebuilt from a layout older than the move, with no record of the new holders.
The rebuild made that node the primary, although it lacked eight confirmed entries, and asked for no `--accept-loss`.

**Cause.** A copy is freed in two steps, the log first. The power cut left a state without the log that went on from it, and that looked like any copy whose log had been trimmed.

**Fix.** A copy that the node no longer holds, and that opens with an empty log, counts like one that was refilled. It speaks for its disk only once it has had a proof.

**Cost.** A rebuild cannot use a whole surplus copy whose log was trimmed to nothing before a restart. It then waits for other disks.

**Test.** `TestS11AHalfErasedCopyDoesNotSpeakForItsDisk` cuts the power between the two steps. Seed 14 of `TestRemakingFromAStaleLayout` showed it, at the commit "sim: give each lane, node, disk and client its own random stream".
