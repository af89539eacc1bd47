# A message on a channel named like a keyspace notification was lost

Status: fixed.

**Found by** the tester of connectors.

**How it showed.** With 16 shards, none of 13 confirmed messages on `__keyspace@DB__:KEY` and `__keyevent@DB__:expired` reached its subscriber. A `BLPOP` on a list of such a name was never woken.

**Cause.** Subscribers read the shard of the key or the database, where expiries are announced. `PUBLISH` went by the hash of the whole name. The waiting room took its keys for such channels.

**Fix.** `Message.Home` names the shard for a command, a script and the Go client, by the rule that subscribers use. All `__keyevent@` channels of a numbered database lie in its shard, since that is all that a pattern of them reads. The room goes by its keys' own shards.

**Tests.** `TestAMessageOnAChannelThatIsNamedLikeANotificationIsDelivered` and `TestAListThatIsNamedLikeANotificationWakesItsWaiter`.

**Cost.** Old and new programs disagree about these channels' shards, so a node refuses such a `PUBLISH` from a gateway or Go client of the other release. An old one's subscribers of `__keyevent@DB__:EVENT`, for other events than `expired` in a numbered database, miss what new ones publish.
