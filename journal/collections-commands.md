# Where the commands on collections run

**Problem.** [The format](collections-format.md) could hold hashes, sets and sorted sets, and nothing used it. About 65 commands had to work on two Redis ports, through
the gateway and from Go, exactly once, and with every read at one position.

## Decision

Every interface sends the Redis command itself, as a `shard.Command`. Package `collection` runs it where the data is, and words the reply in RESP. The Redis ports copy that reply, and the Go client parses it.

- **A write is one op.** The primary runs it over an ordered patch of its unapplied entries. Only effects and the reply are logged.
- **A read is a `Get` with queries.** The reply is the value of the first key's row. So due keys, sessions, hedges, the order of a pipeline and the limits on memory needed nothing new.
- **A reply that is no integer goes in the outcome.** The format's plan was to keep pops optimistic, because an outcome held only integers. But a repeat must give the same member. With
  replies in the outcome, the primary can also evaluate a whole `MULTI`, which redis-py wraps around every pipeline. Such a transaction shares an entry like any write.
  The price is that replies go down the tree and are kept for three minutes. So they are limited to 1.5 MiB, and to 4 KiB when that memory is tight.
- **A large collection is ordered by a hash of each name.** A cursor is then a number that any node understands, and a random member is one seek.
- **A sorted set's head has a floor and a ceiling,** so that a trim starts past the elements that earlier trims deleted.
- **A read first hopes that its collection stays unchanged.** If it does not, the read starts again under a pin, for which `Apply` saves the rows that it replaces.

| Option, none of them built | Why not |
|---|---|
| Rehearse on the Redis node, as `GETSET` does | On one hot key that path made 350 writes a second, where `INCR` made 6,000. A gateway has no members to rehearse on. |
| Send pages of elements, and run commands in each client | Each client would have the logic, and a rank would cross the network as half the collection. |
| Only repeat a read whose collection has changed | A long read of a hot collection would never end. |
| Hold the shard's lock for a whole read | `Apply` would wait, and with it the node. |

## What judged it

- A million random commands agreed with Valkey 9.1.0 through 7 killed primaries, on both ports and a gateway, in both protocols. After the changes below, another million agreed through 5.
  The first run found that Valkey takes no hexadecimal score. It also showed that Valkey gives members for a negative `LIMIT` offset on a large sorted set. Cascade
  gives none, and the comparison leaves that out. It also ignores the sign of a zero score, and the order of replies that have none.
- 632 new seeds of the simulator, with 23,714 faults, matched a model of eight commands that does not use the package's commands.
- A script found what those could not, since they keep to one tag. `SINTER` over several shards was taken for an `MGET`, and got no reply.
- `BenchmarkColdCollection` showed that a trial run before the step was not enough. Its blocks were not kept, so with a device of 1 ms, removing 1,000 fields caused 28 new epochs and held a
  bystander for 2.5 to 4.4 s. The trial now leaves the elements in the cache. There were then no new epochs in five runs, and the bystander waited at most 117 ms.

## Speed

Unless they say otherwise, these figures are from one core of a very busy machine, and runs of one build differ by a third.

| Change | Measure | Before | After |
|---|---|---|---|
| Cache a stretch of the disk's elements for a primary's trims | µs in `BenchmarkCappedInbox`, one inbox | 27.0, 27.5, 32.8 | 22.4, 21.8, 24.9 |
| | 2,000 inboxes | 48.1, 37.3, 41.6 | 29.3, 33.9, 35.0 |
| Keep the start of an element's name in its node | One inbox | 22.4, 21.8, 24.9 | 22.9, 17.7, 22.7 |
| | 2,000 inboxes; within the noise | 29.3, 33.9, 35.0 | 27.4, 35.2, 32.7 |
| Cache replies under the head's version | A follower's µs for the newest 20 of 100 | 6.4, 6.6, 7.2 | 3.1, 3.3, 2.8 |
| | Of a million | 10.6, 10.8, 10.4 | 2.4, 2.3, 2.2 |
| Drop a cleared collection's tree, and do not walk it | `BenchmarkClear`, 300,000 elements | 11.5 ms | 3 µs |
| Write a hash's fields straight into the reply | µs for `HGETALL`; the second with a tenth of the users | 3.7, 3.5, 3.4 | 3.2, 3.4, 2.9 |

Reusing the memory of a primary's reads was not measured by itself. The first read after a change of a large collection still costs what the column "Before" says.

With all servers on that one core, the three reads of `peers --case collections` took 0.75 to 0.78 of Valkey's time. That was misleading: on 16 quiet cores they take
[1.5 to 1.9 times Valkey's](figures-of-features.md#collections-beside-valkey). In a profile of `HGETALL` on one core, the command is a sixth of the time. Most of the rest is system calls, and the ping of rule R6.
A likely cause, which was not confirmed, is that fewer reads share each ping when nothing queues.

**The aim of twice Valkey's writes is missed.** `HINCRBY` goes as fast as a plain put. A `ZADD` with a trim changes four elements on every copy, and
walking the table's tree for those is a quarter of all the servers' time, mostly in waits for memory. Two ideas were not built:

- An effect that says that an element is new would let its deletion unlink the node, and never reach the disk. That helps only collections that turn over between two flushes.
- A sorted set's elements by name could stay out of the tree until a scan or a flush needs their order.

Neither would close a gap of 2.5 times. [Another entry](write-rate.md) has what was done instead.

**Ranks are walks.** In a sorted set of 300,000 that took 2,700 increments a second, `ZREVRANK` took 3 ms at rank 1,000, 15 ms at rank 10,000, and 0.6 s in the middle.
