# A new lifetime without its value

## The problem

`EXPIRE`, `PERSIST` and `GETEX` logged a put of the whole row, since every effect could be applied without a read. A test of
sessions showed the price: each `EXPIRE` of a value of 200,000 bytes sent a follower 200,057 bytes, where Valkey 9.1 sent its
replica 52. At 500 renewals a second that is 100 MB a second on each link of the tree and into each log.

## The rule

From level 5, an entry holds a `SetExpiry` if only the lifetime of a string of over 1 KiB changes. It has the key, the deadline and
the value's length. The engine still makes a put, marked `KeepsValue`, and `Draft.After` chooses the form. So the engine knows no
level, and the later commands of a transaction see an ordinary row.

## How a copy applies it

A copy applies under the node's lock, and the row may be only on its disk. Only the last of these was built.

| Option | Why not, or why |
|---|---|
| Read the row in the step | Every shard of the node would wait for the device. |
| Stop applying until a worker has fetched the row | The shard's reads would age behind each cold key, on 62 copies, and "committed" would no longer mean "can be applied". |
| Store deadlines in a section of their own | Every read of a cold row would take two lookups, and the stored format would change. |
| A merge operand in Pebble | Gets and scans read the files directly, and would each have to merge. Snapshots ship those files. |
| **A bare row in the table** | It has the version and the deadline. A read or the flush takes the value from the disk, outside any step. Nothing on disk changes form, so snapshots, backups and the expiry index need no case. |

If a table or the row cache has the value, the copy makes an ordinary put of it. So a bare row's value is always the disk's.

Two things were easy to miss. A bare row takes almost no memory, so a table could have gathered 100 GB for one flush to
rewrite. The length in the effect lets it count as much as the value would, which keeps the pace of flushes and the
shedding of writes as they were. And a read of a row that a table has changed was never cached, which would have kept a
renewed key cold for as long as it was renewed. It is now cached with the table's deadline.

The primary's overlay of unapplied entries has the same gap, and fills it from the state in the same way.

## Why short values still travel

`BenchmarkNewExpiries` times a copy's work for a row that is only in its files, from the entry to the end of the flush. These are µs a row in two runs,
on three processors of a busy machine, with the files in the page cache. They include making the random value.

| Value | As a put | Bare |
|---|---|---|
| 100 B | 7.7, 7.4 | 12.9, 12.4 |
| 1,000 B | 11.7, 11.6 | 17.2, 16.4 |
| 4,000 B | 36, 31 | 35, 35 |
| 200,000 B | 755, 739 | 673, 712 |

So a short value costs each copy 5 µs more when bare, and a read of the device if the page cache lacks it, to save a few hundred bytes.
Counters and locks, which get most lifetimes, stay as they were. The limit also leaves out collections, whose heads hold about 1 KiB at most.
A flush asks the kernel for the blocks of all its bare rows first. That was not timed on a cold device.

## What it gains

Four nodes on three processors of a busy machine, with one client that sends 200 or 300 commands in turn. The builds before and after took turns, three times each.
The bytes are a follower's `cascade_tree_received_bytes_total`, and the processor time is that of all four nodes.

| Command | Bytes before | After | Median ms before | After | Processor ms before | After |
|---|---|---|---|---|---|---|
| `EXPIRE`, 1,000 B | 1,055 | 1,055 | 1.3 to 1.7 | 1.4 to 1.6 | 2.1 to 2.4 | 2.4 to 2.6 |
| `EXPIRE`, 4,000 B | 4,055 | 55 | 1.3 to 1.5 | 1.4 to 1.5 | 2.2 | 2.2 to 2.4 |
| `EXPIRE`, 200,000 B | 200,058 | 58 | 2.5 to 4.0 | 1.3 to 1.6 | 5.2 to 8.2 | 2.3 to 2.7 |
| `GETEX`, 200,000 B | 200,059 | 59 | 2.8 to 4.1 | 1.3 to 2.1 | 6.0 to 8.4 | 2.2 to 3.6 |
| `EXPIRE`, 200,000 B, each key once after a restart | 200,054 | 54 | 3.2 to 5.9 | 2.0 to 2.4 | 6.6 to 8.9 | 3.2 to 4.0 |
| `GET` of such a key afterwards | | | 0.4 to 0.6 | 0.5 to 0.8 | 0.6 to 1.1 | 0.9 to 1.4 |

## What it costs

- The last row is a little worse. The row cache takes no value of 200 KB, and the put used to leave it in the table until the next flush. It now comes from the files, as any other such value does.
- A flush still writes the value again, once for all the changes since the last. The primary still reads it, and counts it against a write's limit on effects.
- Feeds have a new kind of change, without a value. Filling the value in was dropped: the node has only the newest, so it would have had to skip a change or show a wrong one.
- For the same reason a caller of 6e8a7280 is refused a page that has one, in `Response.Suit`. Its archiver checks the entries' hashes, so no rewritten page would do either.
  A trace without values shows the change as a put, so that release's gateways can still check a `WATCH`.
- An archive's fold lays the deadline over the base's value, as it lays members over a large collection.

The effect was first called `Renew`. That word already meant a new generation, and the story command of that name broke an existing story.

The engine logs only the last effect of a run of commands on one row. With the mark alone, `SET` and `EXPIRE` in one transaction would have logged the deadline and lost the value.
No test showed that: it was found by reading each place that makes or drops a put. The mark now survives only if every effect of the run has it.
