# A numbered database is a tag that no user can spell

**The problem.** Caches and queues use `MULTI` and `MSET` on unrelated keys. keyv's `setMany` stored nothing, with no exception. A transaction across shards would cost a second commit and tie shards together, so each database but 0 lies in one shard instead.
Its keys must not collide with any that a release has stored, and those have any bytes.

| Where the number goes | Why not |
|---|---|
| A field of its own in ops, effects, rows and stored keys | Every format, cache and table would change. |
| A prefix, with an escape for database 0 | The keys that are already stored have no escape, and a large collection cannot be renamed in one write. |
| A prefix that makes the key longer than 1 KiB | It is sound, and costs a kilobyte for each key. |
| A random prefix for each cluster | It must be agreed on, sent to every client, and translated in each restore. |
| **A prefix under `cascade:restoring:`** | Chosen. Every release since 3b92399, the first, has refused a client's write there. |

The prefix has 25 bytes, and its tag holds a `}`, which no other tag can. So placement, `FLUSHDB`, listings, feeds, erasure and the restore of one database are those of tags, and needed no new code in the log or the state.
The price is that a database has no tags within it, so `CS.DELTAG` is refused there. The name of the prefix also misleads where a stored key is shown.

## KEYS and DBSIZE at one position

A walk shows each key at some moment of its own, so a `RENAME` during it can be counted twice or never.

| Option | Why not |
|---|---|
| Keep a count | A put does not look whether its key exists. |
| Try again if the database has changed | It never ends under writes. |
| Note what each key was before it changes | That needs the same lookup, while an entry is applied. |
| **Note the changes from before the walk, and take the position after it** | Chosen for reads. An effect says by itself whether its key exists afterwards. |
| **Claim the database, as a script does** | Chosen within a write. |

A read holds the names meanwhile, which limits it to about 400,000 keys.

## A refused SELECT

A connection whose `SELECT` was refused used to have no database, since ioredis goes on after that error. That rule is gone. `SELECT` now succeeds below feature level 5 too, and the commands on keys are refused there.
