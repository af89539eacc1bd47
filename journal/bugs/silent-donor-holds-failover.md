# A donor that went silent held a failover for over a minute

Status: fixed.

**Found by** the tester of the core.

**How it showed.** A node was rebuilding when its donor froze. With 86 shards, the last took writes after 78 s.

**Cause.** Every shard had queued a fetch from that donor, and each waited out a timeout of its own in its turn.

**Fix.** A fetch, queued or under way, ends once the donor has answered no ping for 2 s and has sent it nothing for half a second.

**Cost.** A node pings its donors.

**Test.** `TestTheFetchesFromASilentDonorEndTogether`.
