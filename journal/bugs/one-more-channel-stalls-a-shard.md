# One channel too many stalled all of a server's subscribers in its shard

Status: fixed.

**Found by** the tester of clients, from the code. It was not seen on a cluster, where it takes about five million channels for each GiB of a follower's memory.

**Cause.** A feed names all its channels in one request. If the node had no room for the newest, the feed repeated the request for 30 s, delivered nothing, and then ended every subscription.
The node also gave a listener no credit for the channels that it had already, when those were sent again.

**Fix.** At that refusal, the feed ends only the subscriptions to channels that no node has taken yet. The node counts only what a listener gains.

**Cost.** Such a subscription ends at once, with all its channels, even if the node would have had room a little later.

**Tests.** `TestChannelsThatANodeHasNoRoomForStallNoOthers` and `TestAFullNodeTakesAListenersChannelsAgain`.
