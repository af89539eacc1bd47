# A primary that heard only one node kept its idle shards

Status: fixed.

**Found by** the tester of the protocol's fixes, on real processes.

**How it showed.** Of five nodes, a secondary that heard only one follower took over, and found no third disk. That follower could reach three hosts, but took the shards only a few at a time, over up to 27 s.

**Cause.** Two members still end rounds, so a shard with no write waiting counted as making progress. Each shard's turn began to run out only with its first write.

**Fix.** A primary that lacks a third disk, and reaches no third host, counts its turn from when three members last worked. A primary that reaches a third host with a full or hung disk does not, since its successor could do no better.

**Cost.** While only two hosts are left, the primaries of idle shards keep offering them, and the secondaries decline.

**Test.** `TestS16AnIdlePrimaryThatReachesNoThirdHostYields`.
