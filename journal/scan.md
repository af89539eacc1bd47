# SCAN and DBSIZE

**Problem.** `redis-cli --scan`, `--bigkeys` and many clean-up scripts need `SCAN`. Its cursor is a number, which stock clients parse as 64 bits and may send on
another connection. A key does not fit in one, and the tables in memory order only the rows within a tag.

## The cursor

| Option | Outcome |
|---|---|
| The key, as a long number | go-redis and redis-cli cannot parse it. |
| A count of the rows passed | A delete before the cursor skips a key. |
| An order by hash, as in Redis | The files are ordered by key, so each page would read a whole shard. |
| The shard and a hash of the last key | Any server could take it, by searching the shard for that key. But if the key is gone and a later one has the same hash, the scan skips in silence. It was not built. |
| **A random number that names a place kept by the server** | Chosen. Another server refuses it, unless it has drawn the same 53 bits. |

The place is a stored key, which means the same on every copy. So the nodes that serve the pages keep nothing, and may die between two.
Used cursors are kept apart from unused ones, or one scan with `COUNT 10` would push out a slow scan's cursor within seconds.

A page need only reflect what was committed before the scan began. So its greatest age is the scan's own age (R3), and only the first pages wait for a round.
That wait is most of the 9 ms that 16 small shards take, since they are asked one after the other.

## The tables

Ordering every key as it is written would charge all writes for a rare command. A flush for each scan, as a snapshot does, would let a client cause compactions.
So a table's keys are sorted when a walk first needs them, outside the shard's lock. A table only gains keys, so later walks sort the new ones into runs that merge as they grow.
That takes 32 bytes a key until the next flush, which the table's size does not count.

## DBSIZE

A put does not look whether its key exists (W1), so no copy knows its count. Keeping one would cost a read for each write. An estimate from the files' sizes would be wrong just
when someone checks a migration with it. So it walks, at 5 to 9 million small keys a second on two busy cores.
It [once refused](bugs/dbsize-gives-up.md) after 4.5 s, and now goes on for as long as its client waits.

## Tokens

Tags are what a token without admin rights must know to read anything, which is why a whole shard's feed needs the admin token. A scan of all keys needs it for the same reason.
I meant to let any token count. But each page of a count returns the key at which it ended, so a client that chose its starts could list keys that way.
