# Reading several shards at one moment

## The problem

A plain `MGET` read each shard at age 0, side by side. Each value was linearizable, and the set was not. While one client raised `a` and then `b`, 26 of 21,448 reads showed `b` above `a`.

## Options

| Design | Outcome |
|---|---|
| Read in the order of the keys, as a pipeline of `GET`s does | It is never refused, but `a` from one round with `b` from a later one is still a state that never existed. Not built. |
| Read until two rounds give the same versions | None wrong in 5,365. It always takes two rounds, refuses a read with one busy key, and misses a key that was created and deleted in between. |
| Cut all logs at one time of day | The primaries' clocks differ by more than a commit takes. Not built. |
| Have the primaries hold the keys' writes for a round | It would never refuse. It needs a new request, a lease that survives a failover, and lets any reader stall any writer. Not built. |
| **Date the rows against an instant, and let one shard move** | Chosen. |

The first round is the one that [a pipeline's reads share](linearizable-redis-reads.md). If no row is newer than the positions noted before its instant, all held at that instant. That is the usual case, and costs nothing more.

Otherwise the node reads again, from a new instant. It is done if no row is newer than that one. It is also done if all shards but one are unchanged since the instant before: the moment is then
the earlier round's read of that one shard, which lies between the two instants. So any rate of writes in one shard costs one more round. An absent row is dated by the log, which these rounds read as far as they must.

## What cannot be had

Let two shards' keys both be written within every round. Their logs give the order within each shard, and nothing gives the order between them more closely than a round trip.
So unless they have one primary, no reader can name a state that existed without stopping the writers. After two lost rounds the read takes the claim that a losing transaction takes, which makes its own node's writes to those keys wait.
That does nothing against other nodes' writes. After 3.5 s it is refused.

## A cut by the primary

A shard commits only in its primary's steps. So a node that is primary of all the read's shards can note their commit positions in one step, and those are one moment.
It answers after a further round, with every epoch unchanged, since another member might have taken over one shard before that step. After each lost round but the first, the reader asks for such a **cut**,
and applies the log's entries up to it to the rows that it has.

| Option | Outcome |
|---|---|
| The primary reads the rows in that step | It would hold the engine for a wait for the disk, or for megabytes. Not built. |
| Primaries hold the writes as a favour, and the reader still dates its rows | It needs no lease, and would serve different primaries too. But a read-only token could then stall writers for two round trips at a time. [Tried](#why-writes-would-have-to-wait). |
| **Positions from the primary, and rows from the log** | Chosen. |

The reader gives a cut up if a rebuilt row has an earlier deadline than the one that it read, since R5 was checked only for that, or if the values have grown by over 64 KiB.
The table below is from before the cut.

## Why writes would have to wait

Let `a` and `b` be in shards whose members are far apart, a round trip R. Beside each primary, a client raises its key without a pause, and a write takes d. Suppose that no write waits for the other side, and that a reader answers with some pair of values.
Each value can be placed only between the start of its write and the end of the next, which is 2d. Now shift all that happens on one side in time, by making the link slower one way and quicker the other. No node can tell, since their clocks need not agree, so the reader gives the same answer.
The shifts span R, and the two spans of 2d overlap for only 4d of them. So where R is over 4d, some run gets a pair that never existed. Keeping old versions changes nothing, since the reader may already know every version.
A reader must therefore refuse, or make writes wait.

A trial build did the second: from the second lost round, each primary held the writes to the read's keys for a second. It ran on eight nodes in two pairs of regions, with 20 ms within a pair and 150 ms between them, a home's key and one writer in each pair, and one run of 10 s for each cell.

| Readers | Reads answered, as it is | Writes a second | Reads answered, with holds | Writes a second | Slowest write |
|---|---|---|---|---|---|
| 1 | 0 of 2 | 45 | 24 of 24 | 12 | 1.1 s |
| 4 | 0 of 8 | 43 | 49 of 49 | 11 | 1.1 s |

So holds work, and a release by the reader could shorten each to about R. But any read-only token could then slow any key's writes from d to R, which is the cost that homes exist to avoid, and the writer would have no remedy.
The refused reader has two, and its error names them. The refusal stays.

## The price

One client sent `MGET a b` to a follower of six nodes, while others raised the keys without a pause. These are medians in milliseconds, from one run each on four busy cores.
The three regions are 70 to 200 ms apart, and the reader is in the far one. No answer was wrong.

| Writers | One machine, before | One machine | Three regions |
|---|---|---|---|
| None | 0.64 | 0.59 | 224 |
| One, of one key | 1.3 | 2.0 | 449 |
| One, of both keys in turn, on the primary's node | 1.3 | 1.8 | All 3 reads refused |
| Eight, of both keys, on the primary's node | 1.5 | 1.3 | All 3 reads refused |
| Eight, of both keys, on the reader's node | 1.6 | 1.2 | 229, and 957 at most |

Nothing was refused on one machine. From a far region, keys of two shards that are each written more often than once a round trip cannot be read together, unless they have one primary.

A node that does not hold a shard knows only its session's position, so there a read often takes two rounds, and a trip for the log if a key is absent.
`CS.MGET` with `MAXAGE 0` keeps the old behaviour, for programs that need each key to be current and no more.
