# Lifetimes of fields

Valkey 9 gives a hash's fields lifetimes, and an import left such hashes out. The hard part is rule R5: no read may show what is due, and none may hide it, since a slower clock would show it again.

| Design | Verdict |
|---|---|
| Each copy filters fields by its own clock | Reads would go backwards between followers. It also needs a second index of deadlines in the state. |
| A hidden key for each hash, whose deadline is the next field's | Scans, backups and erasure would all have to know it. |
| **The row's `ExpiresAt` is the earliest deadline, and the head has the key's own** | The state's index, W3, R5, the cache of answers and the tie of clocks stay as they are. No read of a hash changed. |

None of the first two was built. The price of the third is that whoever shows a key's deadline must ask `command.KeyDeadline`: the engine, `hideHeads`, feeds and backups.

## The stored form

A timed field's deadline lies in front of its value, so a feed or a snapshot gets both from one element. A reader without the head must still tell which elements have one.
A second prefix would have made every walk merge two ranges, and converting all values would have cost the whole hash at the first `HEXPIRE`. So a timed field flips the lowest bit of the hash in its name.
Scans ignore that bit in their cursors. A lookup of an absent or timed field costs two elements, in timed hashes only.

The head's floor is a bound, and is not moved when the earliest field leaves. Moving it would put a walk over deleted elements into each refresh of a session. The cost is one needless entry when that deadline comes.
The floor holds four bytes of a digest and no name, so that an erased field leaves nothing in the head.

## Removing what is due

An evaluation that meets a due hash removes up to 256 fields, and the primary logs that as an entry of its own. If those were all, the write stands. Evaluating it again, as for a due key,
could go on for ever on a worker while fields keep expiring. The first version put the removals in the write's own entry, and feeds then could not tell an expiry from an `HDEL`.
The sweep sends large hashes through the same path, since only their heads say what is due, and those may be on disk.
200,000 fields with one deadline took 3 s, on two cores that four nodes shared. A read of the hash waited that long, and another client at most 222 ms.

## Imports

A field can expire here before a command that the source ran while it was alive, such as an `HINCRBY` or a renewal. The import keeps each hash's earliest deadline, and copies the hash again only if such a command lands after that.
**The first run with expiring fields refused its cut-over,** since a source sends an expiry as `HDEL`. The fields that it removes are now compared with its own count of expiries, between two offsets.
