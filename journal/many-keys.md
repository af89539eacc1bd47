# Commands with 100,000 keys

`MGET`, `EXISTS` and `DEL` were refused past 1,000 keys. keyv took that for "all absent", and connect-redis could not list or clear its sessions.

| Design | Verdict |
|---|---|
| One request of 100,000 keys | Atomic. But a key of 7 bytes becomes an op of 88 and a row of 72, on the server and again on the node, whose budgets go by the bytes of a frame. A `DEL` would reserve all its keys for as long as the disk takes. Not built. |
| **Parts of 1,000, in the server** | Nodes see nothing new, so it works at any feature level. It is not atomic, and the manual says so. |

The parser keeps no list of such a command's words, which would take six times its bytes. Each part is cut from the input when its turn comes.
A reply waits in a spool until the last part has been read, since RESP cannot take back the start of an array.

A connection that keeps the order across shards sends one write at a time. With 4,096 shards, that would have been about 90,000 commits in a row, so the parts of a `DEL` go side by side.

The first limit on a reply was the spool's 64 MiB. The test of limits showed that an `MGET` of 1,002 large values then made 84 MB of garbage before it was refused. The limit now grows with the number of keys.

## In a numbered database

There every command is promised to be atomic, and parts broke that in silence: beside a writer that set the first and the last key together, an `MGET` could show them apart.

| Design | Verdict |
|---|---|
| Refuse more than 1,000 keys | django-redis sends all of a `get_many` or a `delete_many` in one command, and keyv takes a refusal for "all absent". Some thousand keys are usual. |
| Read in parts, and check afterwards that no row has changed | It has no limit, but fails on a busy cache, and cannot help a `DEL`. Not built. |
| **One request of up to 10,000 keys, and a refusal past that** | A read is one `Get`, which a script's read could already be. A `DEL` is one write with two commands for the engine, which a worker evaluates. |

On four busy cores, with four nodes and values of 200 bytes, an `MGET` of 10,000 keys took 49 to 62 ms through a gateway, and a `DEL` 61 to 94 ms, the client's own time included.
Another client's `INCR` in that database waited for at most 15 to 35 ms and 27 to 62 ms. That grows with the keys, so the limit is not 100,000, which would hold up a shard for about half a second.
It costs something too: values of over 4 MiB together are now refused there, as they are for fewer keys. Clearing a cache is not affected, since django-redis sends `FLUSHDB`, and keyv deletes each page of a `SCAN`.

Database 0 takes the same way when all the keys lie in one shard. It is promised 131,072 keys, so what does not fit [still runs in parts](bugs/very-many-keys-run-in-parts.md).

## Measured

Four nodes of 256 MiB, a gateway and the clients shared two cores. The values had 200 bytes, and another client sent a `GET` and an `INCR` meanwhile. These are single runs, through the gateway and at a node.

| 100,000 keys | Seconds | The other client's longest wait, in ms |
|---|---|---|
| One `MGET` | 0.5 to 0.6 | 30 to 59 |
| 20 at once | 2.8 to 3.4 | 167 to 173 |
| One `DEL` | 1.4 to 1.8 | 47 to 118 |
| 20 at once, of absent keys | 4.1 to 5.2 | 67 to 129 |

No process passed 182 MiB.
