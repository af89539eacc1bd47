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

## Measured

Four nodes of 256 MiB, a gateway and the clients shared two cores. The values had 200 bytes, and another client sent a `GET` and an `INCR` meanwhile. These are single runs, through the gateway and at a node.

| 100,000 keys | Seconds | The other client's longest wait, in ms |
|---|---|---|
| One `MGET` | 0.5 to 0.6 | 30 to 59 |
| 20 at once | 2.8 to 3.4 | 167 to 173 |
| One `DEL` | 1.4 to 1.8 | 47 to 118 |
| 20 at once, of absent keys | 4.1 to 5.2 | 67 to 129 |

No process passed 182 MiB.
