# How a stream is stored

## The problem

BullMQ, RQ and an adapter of socket.io need streams. A stream is more than members: it has a last id, groups, consumers and pending entries, and it exists when it is empty.
Feeds, archives, restores, live copies and imports all had to carry that, and the last types had most of their bugs there.

## Options

Only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Entries | One element each, under its id. Its value is the RESP of its fields, so a reply is a copy. | Nodes of 100 as in Redis would log a node for each `XADD`. |
| A small stream | It is large from the start. | A form in the head would double every command's cases, and a stream seldom stays under 1 KiB. |
| Groups | Elements beside the entries. | In the head, each `XADD` would log every group. |
| A consumer's pending entries | A walk of the group's, which ends once the consumer's count is reached. | A second index would make each delivery and each `XACK` log half as much again, for reads that happen after a crash. |
| Other tools | Every element is a member with a name in text, and the head's state is one more. | Replaying `XADD` and `XCLAIM` needs an order, and cannot be repeated. |

Counts are stored in the members, and not worked out from them. So a restore stores members in any order, as [for a list](lists.md#places-solved-backups-too), and the code that folds archives has no case for streams.
The price is that an export which was edited by hand can have wrong counts.

The head has the id of the first entry, and a group that of its first pending one. Walks start there, and so pass nothing that trimming or `XACK` has deleted before it.

## Waiting

The [room for blocked clients](blocking.md) has a queue for each group of a key, and one for each `XREAD`. A stream's length says nothing of what a group has read, so any change calls the oldest waiter of each queue, and one that is served calls the next.
That costs one try that finds nothing for each entry, while further consumers of the group wait on that server.

Redis notes the time of every `XREADGROUP`. Here that would log an entry for each idle poll, and that entry would call the other waiters. So the time is noted only if something was delivered, or if it is 10 s old.

A node knows the keys of a listener only by their hashes, so it cannot tell which of them a `FLUSHDB` has deleted. A consumer therefore also listens to the key that is only its tag, under which such a deletion is told.

`XREAD` with `$` first asks for the last id, and then tries with that. The other order would miss an entry that came between the two.

## Wrong guesses

- `XREAD` with `+` was first the last entry that exists. Valkey 9.1 gives nothing if the entry with the last id has been deleted, and the random comparison found that once in 120,000 commands. Cascade now does the same.
- An import's final check first compared consumers. But Valkey does not replicate one that `XAUTOCLAIM` has created without claiming anything, so the check failed on a correct copy. It now compares entries, the state, each group's position, and who has each pending entry.

## Speed

These are three runs of `go -C peers run . --case collections --readings 'xrev|xadd'`, with all servers on one core of a busy machine. So only the ratios count, and the manual has no figures yet.

| Measure | Cascade | Valkey |
|---|---|---|
| `XADD` with `MAXLEN ~` on one stream of 100, in thousands a second | 31 to 37 | 20 to 34 |
| The same on a million | 28 to 31 | 21 to 35 |
| `XREVRANGE` of 20 from 100 that have not changed, in µs | 2.8 to 3.5 | 10 to 13 |
| The same from a million | 2.0 to 2.3 | 9.4 to 11 |

The aim of twice Valkey's writes is missed, as it is [for lists](lists.md#speed).
