# A check of the promises with lists, streams, scripts and caches

**No write was lost and no answer was wrong,** in 1.26 million recorded operations, through 268 faults and planned restarts. Two other bugs showed, which are listed under [What was found](#what-was-found).

A tester who wrote none of the code made the recorder and the checkers, which use nothing of this repository but its binary. The promises are the brief's five, and those of the manual at `f1b2a065`.

## The runs

Each cluster had 6 to 12 nodes in three regions, three control members and two gateways, with TLS and an emulated round trip of 10 to 18 ms. Each process had a network namespace of its own. One or two clusters shared three cores.
About 170 clients spoke RESP to nodes and gateways. An encrypted archiver and `cascade changes` ran throughout, and a backup was taken amid the faults. Each run ended with three restores into clusters with another number of shards.

| Scenario | What happened |
|---|---|
| Faults | Kills, stops, pauses, losses of power, emptied and outdated folders, and cuts in both directions or one. Also a cut region, two dead members, a restart of the control store or of everything, faults of gateways, and kills of the archiver and the stream. |
| Moves | The cluster grew from 6 nodes to 12, was drained, regrouped and shrunk, under most of those faults. |
| Upgrade | A rolling upgrade from `6e8a7280` with the level held, one node's way back, the rise with one old gateway, and then faults. Clients sent the new commands from the start. |
| Overload | Floods of pipelines and of long scripts, from up to 1,500 connections, under faults, with 256 MiB for each node. |

| Build | Runs | Operations | Faults and planned restarts | Longest gap in a shard's writes |
|---|---|---|---|---|
| `f1b2a065` | Faults twice, and each of the others | 509,339 | 90 | 2.9 s |
| `5d150d93` | Overload | 129,657 | 18 | 1.1 s |
| `2289f121` | All four | 450,470 | 117 | 5.5 s |
| `7851742c` | Faults, about 0.5 s apart | 172,166 | 43 | 3.6 s |

A gap counts from the restart where the control store or two members were down, and leaves out the floods. With them, the longest was 15.0 s, in an overload run that shared its cores with another cluster.
The table leaves out a first upgrade, in which the checker mistook the old release's refusals for answers.

## The checks

Most checks rest on 18 tags and databases that each have one writer. It sends random commands on all types but sets, alone, in `MULTI`, in scripts and behind `CS.WRITE`. Afterwards Valkey runs the same commands, which gives each reply and each state.
A read must equal a state that its promise allows. After a write of unknown outcome, the writer takes a new tag. Two of the tags start with over 1,000 members in a list, a stream and a hash.
Counters, queues, consumer groups, waiters and caches have several clients each, and checkers of their own.

These are the counts of `2289f121`. For each promise the checker was also given a doctored record, and it caught every one.

| Promise | Checks |
|---|---|
| P1: every confirmed write is there at the end, on every copy | 150 tags, 22,462 reads of copies, 185,486 keys |
| P2 and P4: a read shows a committed state, at most 5 s old | 99,381 |
| P3: a read is the state at its position | 30,719 |
| P3: a server's quick reads never go back, and show its writes | 84,790 |
| Plain reads are linearizable | 14,591 |
| P5: no sum or position is given twice, with `INCR`, scripts and `WATCH` | 55,901 |
| P5: writes return within 10 s | 43,960 |
| Writes reply as Valkey does | 74,575 |
| A repeat under a request id gets the first reply | 2,784 |
| A refused write wrote nothing | 13,973 |
| What remains of a pipeline is its beginning | 230,194 |
| A list's value is popped once, in order, and `BLMOVE` loses none | 48,062 |
| A blocked client gets its value through failovers and moves | 8,944 |
| A stream keeps each confirmed entry once, with rising ids, and `XREAD` misses none | 17,490 |
| A group delivers an entry once, and keeps it pending until `XACK` | 33,218 |
| A field lives until its deadline and no longer, also after a restore | 16,628 |
| No cached value is outdated for over 5 s | 27,318. The longest in any run was 3.4 s. |
| The stream of changes keeps its order, misses nothing, and builds an exact copy | 492,446 lines |
| A backup, a moment of an archive, and its end restore the right state | 150 tags each |
| A tag or a database goes back in the live cluster | 24 |
| Restored collections take further writes as the originals would | 72 |
| An import that follows a cluster through faults ends with an exact copy | 58 |
| New types are refused until the level rises, and then work | 37,562 |

A further script sent 20 odd keys through a backup, an archive, an export, a following import, a tag's restore and an emptied node. They had empty and binary names, the greatest id, 300 groups, values of 1 MiB, or fields that ended on the way. All equalled Valkey's.
It also tried nine ways to wake a waiter and eleven to invalidate a cache, on a node and on a gateway.

## What was found

- **A control member panicked at its start,** once, on `7851742c`, after every process had been killed. Raft said `error scanning unapplied entries [1, 430): requested index is unavailable due to compaction`, and the member advised emptying its folder. The folder was whole, and the next start worked.
  The likely cause, read from the code, is that the member stood for election after etcd had compacted its log in memory, and before Raft counted those entries as applied. It now waits for that (973b8838).
- **[A script that reads a large hash logs an error.](bugs/short-reply-in-a-script.md)** Its reply was right, and the error is fixed.
- Behind `CS.WRITE`, the errors `BUSYGROUP` and `NOGROUP` come as `ERR`, with the same text. A test pins that, so the checker allows it.
- `BLPOP` lost 22 values in 79 calls of unknown outcome on `2289f121`, as the manual warns.

## Near the end

The whole check ran again on `69774f55`, with 622,680 operations and 124 faults and restarts. All 43 checks held, and each caught its doctored record. [One change](bugs/new-search-stops-two-disks.md) was taken back afterwards.

## What was not covered

- A loss of power kept the page cache, so nothing here tests fsync.
- There were no wrong clocks, lost packets, full or slow disks, `cascade recover`, buckets, homes or separate machines.
- Nor were there Go clients, stock libraries, Redis Cluster clients, confined tokens, subscriptions, or reads of several shards at once.
- A read whose answer recurs, such as nil, is weakly judged. The moment of a restore is judged to 50 ms, and a field's end to 20 ms.
- The caches are those of a client that drops everything after 2 s without a reply.
