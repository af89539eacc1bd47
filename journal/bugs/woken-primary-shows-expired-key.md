# A node that woke from a pause of its clock showed keys after their deadline

Status: open.

The tester of clocks paused a primary with its monotonic clock. Plain reads that were sent after a key's deadline then showed the key, in about half of the rounds, and late by up to the pause.

A read judges deadlines by the last vote on the time, which the monotonic clock carries on. It waited for a new proof, but that can come before a new vote.

For 2 s after it finds such a stop (F5), a node now also waits for the delete of any key that its own wall clock calls due. The primary still decides, so a wrong wall clock costs only that wait.
The tester's script then showed nothing in 24 rounds, and `TestAWokenNodeWaitsForKeysThatCameDueInItsPause` covers the rule.

By reading, the race remains if the pause stopped the wall clock too, or if a proof comes before anything has shown the stop. Every read of a key with a deadline would have to wait for a vote from after
its arrival, as a held write does. That was not tried.

`TestAWokenNodeWhoseWallClockStoppedTooWaitsForDueKeys` is expected to fail.
