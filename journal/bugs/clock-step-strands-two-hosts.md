# A step of the wall clocks strands the last two hosts

Status: open.

This is what is left of [a wider wait](clock-step-and-one-death-strand-a-shard.md), which the tester of the protocol's fixes found. The primary dies, both secondaries' wall clocks step 2 s or more ahead before the takeover, and no third host answers. The shard waits for the primary, or for `cascade recover`.

The two see just what they would if both had been resumed from snapshots. Going on would bring back [that loss](member-resumed-from-memory.md), which is worse than the wait. The control store's clock could stand in for the third host. That was not tried.

`TestThreeHostsOutliveAStepOfTheirClocksAsThePrimaryDies` is expected to fail.
