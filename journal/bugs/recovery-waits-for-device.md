# A recovery waits for the device under the node's lock

Status: open.

**Found by** the work on [steps that wait for the device](k28-step-waits-for-device.md), of which it is what is left.

**How it shows.** Two restarted members have reads of their logs that hang, and a follower that is 20 writes behind comes back. A member then takes no step in 30 s, for any of its shards. Nothing is lost or wrong.

**Cause.** A recovery checks each other copy's committed point against its own log, inside a step. So does a takeover that relays entries to a joiner, though a trial of that did not stall.

**Why it is not fixed.** The recovery could report an obstacle while a point is not at hand. But it needs the points of up to 60 copies at one moment, and the log keeps at most 32 late reads, for a second each. On a slow device it might then never finish,
where today it finishes late. It would have to remember each verdict, and forget it whenever its log changes. That was not built.

**Test.** `TestARecoveryOnASlowDeviceDelaysNoStep` is expected to fail.
