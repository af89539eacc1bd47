# A primary's disk hung during a swap, and nobody noticed

Status: fixed.

The tester of the sync set stalled a secondary, and hung the primary's disk a moment later. Writes stopped for good, and the error blamed the other members.

The primary waited for an fsync of its intents, and only the log was watched for a hang. The blocked shard admitted no write that would have shown it there.

Under rule S16 an entry that stays uncommitted ends the primary's turn, whichever file it waits for. Writes resume after 5.8 s, of which the successor needs 2 s to find the hung disk.
The cost is that of [S16](../turns.md).

`TestS16ADiskThatHangsDuringASwapEndsTheTurn` shows it.
