# `PUBLISH` counted a subscriber that came after its message

Status: fixed.

**Found by** the tester of gateways.

**How it showed.** A `PUBLISH` followed 200 slower commands of another shard. A client subscribed after it had committed, was counted, and never got the message.

**Cause.** The count was taken when the reply's turn came, of all subscribers at that time.

**Fix.** It counts only those that listen from before the message's position, which is the rule of delivery. The steps of a transaction now get their position for that.
One that has got the message and left before the reply is still not counted. That errs on the safe side, and the manual says so.

**Cost.** A count walks the channel's subscribers on that server, as its delivery does.

**Test.** `TestPublishCountsOnlyThoseWhoHadSubscribedByItsCommit`.
