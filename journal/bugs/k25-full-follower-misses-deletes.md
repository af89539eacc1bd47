# A follower with a full disk never gets the deletes that would free it

Status: open.

**Found by** the review of the journal, which admitted it.

**How it shows.** Its feed pauses at a put that it has no room for. The keys are deleted later, but it stays stale until it is given room.

**Cause.** A follower takes entries only in order.

**What is left.** It could drop its copy and take a snapshot once the shard has shrunk enough to fit. That needs the shard's size in an offer, and has not been tried.

**Test.** `TestAFullFollowerGetsTheDeletesThatWouldFreeIt`.
