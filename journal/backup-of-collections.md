# Collections in backups and exports

**Problem.** A snapshot has a large collection's elements in one section and its head in a later one, and may hold elements that no head owns. The lines of a backup knew only strings.

**Decision.** A line holds members, and not stored bytes. A large collection takes several lines, of which the first replaces the key and the others continue it.
They are stored with the ordinary `HSET`, `SADD` and `ZADD`. A backup that has any is of format 3, so that an older program refuses it. One that has none stays at format 1 or 2.

Only this was built.

| Set aside | Why |
|---|---|
| Heads and elements as raw rows | It needs no lookups on the primary. But an export would be unreadable, and an import could write a head that disagrees with its elements. |
| One line for a collection | A line, and so a reader's memory, would have no bound. |
| Elements in memory until their heads come | A shard of inboxes would take a gigabyte. They wait in a temporary file, with an index by key. |
| Paging through each large collection with commands | The pages would have different positions. |

Each line carries the expiry, since a key that expired between two lines would otherwise come back without one. A backup fails if a head's count differs from the members that it found.

A restore used to protect an application's key with a condition on every row. That cannot tell such a key from the restore's own first line. It now lists those keys once, by their versions, which are from before the renewal.
A resumed restore into a cluster that was empty therefore needs no lookups either.
