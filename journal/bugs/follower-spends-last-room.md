# A follower spent its last room on puts

Status: fixed.

**Found by** the scenario `all-disks-full`, in one run of nine.

**How it showed.** After the deletes, one node stayed full and stale, with no room even to rewrite a file.

**Cause.** A follower whose disk was exhausted still took 16 MiB of puts, which was more than it had left.

**Fix.** That grace is at most a quarter of what is free. The logs are the only evidence that this was the cause of that run.

**Cost.** Such a follower pauses its feed sooner.

**Test.** `TestAFollowerSpendsLittleOfItsLastRoomOnPuts`.
