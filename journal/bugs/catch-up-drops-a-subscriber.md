# A stalled follower made a gateway drop a subscriber that kept up

Status: fixed.

**Found by** the tester of clients. The last release has it too.

**How it showed.** 12 MB/s were published, and a subscriber could take three times that. When its gateway's follower stalled for 7 s, it was dropped as too slow.

**Cause.** The feed turned to another copy after 5 s, and queued 60 MB as fast as it could read them. A subscriber has room for 32 MiB.

**Fix.** Nodes now send each message with its time in the log. Once a subscriber or the hub has used a quarter of its room, a feed replays the log only a third faster than it was written. It makes an exception for the rest of an answer when a new subscription waits for it.
To wait for the subscriber itself would have let a slow one delay all others of its shard. With the log's pace, a feed that is current never waits.

**Cost.** Beside a crowded subscriber, the shard's other subscribers on that server take up to three times the stall to be current again. Each entry of an answer has about five more bytes.
A node of the last release sends no times, so a feed that reads from it keeps no pace. A subscriber with less than a third to spare can still be dropped after a long stall.

**Tests.** `TestAFeedThatCatchesUpDropsNoSubscriberThatKeepsPace` and `TestAStuckSubscriberDelaysNoCurrentMessage`.
