# The format of hashes, sets and sorted sets

[Another entry](collections-commands.md) has the commands, and `internal/protocol/command/format.go` the encodings within a head and a name.
A collection becomes large past 1 KiB. No other size was measured.

**Problem.** Profiles, settings and inboxes are hashes and trimmed sorted sets in Redis, and Cascade has only strings. Backups, feeds and the read path of the state
all depend on how a collection is logged and stored, so that is settled first.

## Decision

A collection has a **head**, which is an ordinary row under its key, with a type. Every change rewrites the head, so expiry, `TYPE`, `WATCH`, versions and rule R5 need nothing else.

- A **small** collection lies whole in the head's value. It is read from the row cache like a string, and each change logs all of it.
- A **large** one keeps a count there, and each **element** is a row in section 0 of the state, ordered by tag, key and name. A change logs the head and the elements that changed.

| Effect | Kind | Holds |
|---|---|---|
| A head | 4 | key, value, expiry, type. In Go it is a `Put` with a `Type`. |
| `PutElement` | 5 | the key's length, key and name; value |
| `DeleteElement` | 6 | the same, with no value |
| `ClearElements` | 7 | the key's length and key |

A stored head starts with a zero and its type. No released row starts with a zero, since that is its version, so nothing is migrated.

Two rules make the elements safe without any read in `Apply` (W1). A read uses elements only under a head that is large, at the same position. A collection that becomes large
first logs `ClearElements`. So `DEL`, expiry, a blind `SET` and `DELTAG` each stay constant work for their caller, and what they leave behind can never be read.

A flush frees the elements of a cleared collection, of an erased tag, and of one that changed and then lost its head. It uses the tags' purge, which writes one range for over 16 rows.
In a table, a collection is what a tag is, so elements get the same treap, cached first pages and block filters, from the same code.

## Options

`BenchmarkCollection` reads up to 20 elements from flushed, cached rows. These are two runs on one core of a very busy machine.

| Collection | µs a read |
|---|---|
| 10 fields in the head | 0.25, 0.27 |
| 10 elements | 2.4, 1.9 |
| The newest 20 of 100 | 4.0, 3.2 |
| The newest 20 of a million | 3.2, 3.8 |

| Option | Why not |
|---|---|
| Elements for every collection | A profile costs eight times as much to read from the cache, and two blocks in place of one from the device. |
| One value for every collection | Each message would send a whole inbox down the tree, and 1 MiB would be the limit. |
| A counted B-tree of ordinary rows | It gives ranks in logarithmic time, and needs no ordered overlay. But each change logs a path of nodes of a kilobyte or so, and a feed would show pages in place of members. It was not built. |
| Elements under a reserved tag | It needs no new effect. But users' keys are any bytes, so released data could collide. |
| An incarnation in each element's key | It needs the op's index beside the position, since one entry can delete and remake a key, and a restore must make new ones. `ClearElements` needs neither, since effects apply in order. |

Strings pay for one more field in a row. On a quiet machine, `BenchmarkGet` took 340, 381 and 387 ns before, and 414, 353 and 493 ns after; the last run had to wait for its processors. That shows no difference beyond the noise, and does not rule out a small one.

The price of flat elements is that a rank costs a walk from the nearer end.
