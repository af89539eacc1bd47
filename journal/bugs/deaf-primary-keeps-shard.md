# A primary that heard no acknowledgements kept its shard

Status: fixed.

The tester of the sync set stopped the primary's Live lanes and killed a secondary. No write was confirmed again. With other faults, two secondaries passed the shard back and forth without a write.

A primary took itself for deaf only if every member was silent and yet answered pings, which a dead one does not. In the second case that test fired before a late recruit had been ruled out.

Rule [S16](../turns.md) replaces the test. A secondary accepts the shard only if the primary's entries reach it. A late joiner gets a rival after a second, and followers with slow links are invited last.
The two cases now take 3.6 and 6.3 s. The cost is that of S16.

`TestS16OneDisabledNodeStopsNoShard` shows the first case. The second showed only on real processes, and `TestS16ALateRecruitGetsARival` guards the new rule against it.
