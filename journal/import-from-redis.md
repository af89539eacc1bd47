# Importing from Redis

**Problem.** A Redis shop had no way in but JSON Lines, and would have had to stop writing for the whole copy.

## Following a live server

Only the last of these was built.

| Option | Why not |
|---|---|
| `SCAN`, and a copy of each key that tracking or keyspace events name | It works where `PSYNC` is forbidden. But each `ZINCRBY` would copy its whole set, which takes 27 s for a million members, and events are lost with a connection. |
| Sending the replication stream to a gateway | The first `APPEND`, `RENAME` or `MSET` across shards would end it. |
| **A replica that repeats the common commands, and copies the keys of any other again** | Chosen. The source itself names a command's keys, so a command that this release has never heard of still works. |

A key that is copied again is ahead of the stream. `DUMP` and `ROLE` run in one transaction, which gives the offset of the copy, and the key's commands up to there are passed over.

A source drops a replica whose output piles up, and Cascade loads more slowly than a Valkey does. So the snapshot and the stream go to files as fast as they come.

## Two ways to a wrong value

A Redis replica expires nothing by itself, and Cascade does. A key can so expire here while the command that extends its life still waits. The next `HSET` would make a hash with one field and no expiry.
So every command that builds on a value comes with a check that the key exists, and an absent key is copied again. The price is a `DUMP` for each new counter or collection.

I had taken it that a key which exists came from the source. A second import into a used cluster showed otherwise: its last check found 7,660 keys that had grown from earlier values.
The import now keeps a hash of each key that it has stored, and copies any other before it builds on it. Comparing versions would need no memory, but no op returns one.

A key that moves between two nodes of a cluster is deleted in one stream and restored in another, with no order between them. The import stops then. Ordering the two would need the slot's owner at each offset.

## The RDB reader

I meant to use `hdt3213/rdb` or `upstash/rdb`. Neither could be had as a module, so neither was tried. Package `rdb` is about 700 lines, written from the format.
It streams members, and passes over the types that Cascade lacks, so that they can be named. Its tests read snapshots that Redis 6.2, Redis 8.8 and Valkey 9.1 wrote.

The price is upkeep. A value has no length in the format, so one of an unknown encoding hides all keys behind it. Such a file is refused before anything is written.

## Left

One large collection loads at about 40,000 members a second, one batch after another. The check takes about as long as the copy for strings, since it reads them one by one.
