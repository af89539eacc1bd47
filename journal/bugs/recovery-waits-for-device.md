# A recovery waited for the device under the node's lock

Status: fixed.

**Found by** the work on [steps that wait for the device](k28-step-waits-for-device.md), of which it was what was left.

**How it showed.** Two restarted members had reads of their logs that hung, and a follower that was 20 writes behind came back. A member then took no step in 30 s, for any of its shards. Nothing was lost or wrong.

**Cause.** A recovery checked each other copy's committed point against its own log, inside a step. So did a member that had been away, a secondary that relays entries to a joiner, and a follower that is asked for its tail.

**Fix.** A point that is not at hand is an obstacle to the recovery, and is read beside the steps. A recovery needs up to 60 points at one moment, and the log keeps few late reads. So it remembers those that it has found, for as long as its log ends at the same point.
The other three treat the message as lost, and act on its repeat.

**Cost.** Each read that takes over 50 ms delays its own shard until the next review as well.

**Tests.** `TestARecoveryOnASlowDeviceDelaysNoStep`. `TestARecoveryEndsThoughItsLogsReadsAreSlow` shows that it still finishes.
