# A node that woke from a pause of its clock showed keys after their deadline

Status: fixed.

**Found by** the tester of clocks.

**How it showed.** A primary was paused with its monotonic clock. Plain reads that were sent after a key's deadline then showed the key, in about half of the rounds, and late by up to the pause.

**Cause.** A read judges deadlines by the last vote on the time, which the monotonic clock carries on. It waited for a new proof, but that can come before a new vote. A first fix went by the node's own wall clock once the stop was found. That missed a wall clock which had stopped too, and a proof that came before the stop was found.

**Fix.** A read shows a key with a deadline only if no unfound stop could have ended it. A Go client's count of time shows that for most keys. Any other read waits until another host has answered a ping sent after it came. For 2 s after a stop, reads also go by the later of the node's own wall clock and the one in the last such answer. The primary still decides, so one that is ahead costs only a wait. The tester's three cases then showed nothing in 24 rounds.

**Cost.** A plain Redis read of a key with a deadline waits for a ping to the nearest host, which reads in hand share. While such reads keep coming, the ping goes beside the round for their proof. A stop under 0.1 s is not found, and needed [a fix of its own](short-pause-shows-expired-key.md).

**Test.** `TestAKeyWithADeadlineIsShownOnlyIfNoUnfoundStopCouldHaveEndedIt` and `TestAWokenNodeWaitsForKeysThatCameDueInItsPause`.
