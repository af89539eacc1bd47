# A rebuild took a half-erased copy for a whole one

Status: fixed.

**Found by** `TestRemakingFromAStaleLayout`, when the simulator's random streams changed. It was shown only there.

**How it showed.** A shard had moved away from a node, which lost power while it freed its copy. The control store was lost too, and was rebuilt from a layout older than the move, with no record of the new holders.
The rebuild made that node the primary, although it lacked eight confirmed entries, and asked for no `--accept-loss`.

**Cause.** A copy is freed in two steps, the log first. The power cut left a state without the log that went on from it, and that looked like any copy whose log had been trimmed.

**Fix.** A copy that the node no longer holds, and that opens with an empty log, counts like one that was refilled. It speaks for its disk only once it has had a proof.

**It came back.** A later seed gave the node that shard again while the state was still being erased. After the power cut the copy was no surplus one, so that rule missed it, and a rebuild dropped 104 confirmed entries.
A node now marks every copy on disk before it erases any of it, as it already did for one that it gives up for room. The first rule stays for folders of earlier releases. A mark from the missing record alone was not enough, since the record may outlast the log.

**Cost.** Freeing a copy waits for one save of the `seats` file, which follows within about 50 ms. At first it waited for a poll, up to 2 s later, and a test that cuts the power soon after a move then found marked copies. A rebuild cannot use a whole surplus copy whose log was trimmed to nothing before a restart. It then waits for other disks.

**Test.** `TestS11AHalfErasedCopyDoesNotSpeakForItsDisk` cuts the power between the two steps. Seed 14 of `TestRemakingFromAStaleLayout` showed it, at the commit "sim: give each lane, node, disk and client its own random stream".
