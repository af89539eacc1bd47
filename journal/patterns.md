# Patterns, counts of subscribers and expiries

socket.io's classic adapter subscribes to a pattern, and asks `PUBSUB NUMSUB` how many servers must answer `fetchSockets`. With a count of one it asks nobody, so a count for each gateway would miss users in silence.

## Patterns

A node gets only a pattern's literal start, and the hub matches the rest. So a node's work stays a comparison of prefixes, and a slow pattern costs only its own server.
A start without a whole tag shows names of every tag, as a scan of all keys does, and needs a right like that of a whole shard's feed. Hiding tagged names from it instead would have lost messages in silence.

## Counts

None of the losing designs was built.

| Design | Verdict |
|---|---|
| Counts stored in the shard, with lifetimes | Each `SUBSCRIBE` would be a write, also for a token that may only read, and 100,000 channels would need renewing. |
| Publish a question, and let the servers answer | Nobody knows when all have answered. |
| **Ask the shard's nodes what their listeners have told them** | Nothing is stored. A listener that has moved is known twice, and its newer version counts. |

Three things had to change for that count to be right. A subscription is confirmed only once a node has taken it. An unsubscription is told at once, and so is the end of a feed.
The listeners of a node that does not answer may be between two nodes, so the first count after that waits for them and asks again.

## Expiries

The plan was to log an event with each change, behind a setting. But an entry without an outcome is already known to be an expiry, so whoever reads the log can make the messages. That needs no setting, and costs nothing without a subscriber.
Other events would need the command's name in the log, and are left out.

## Many slow patterns

A hub matches under its lock, and only each single pattern had a limit. So one client's 1,000 patterns just below that held up every message for 96 ms, and other subscribers fell 8 s behind.
Now a pattern whose literal start does not fit is skipped, and the steps of the others are added up for each subscriber. One that passes 262,144 on one name is ended, as a slow reader is. That message takes 3 ms, and the most that a subscriber can keep costs 1.4 ms for each.

A refusal at `PSUBSCRIBE` would have to assume the longest name, and so would turn away a few dozen harmless patterns such as `*:order:*`. A limit for a whole shard would let one long name end many small subscribers.
So many connections with a few slow patterns each can still add up, to the 1,024 patterns that a server has in one shard.
