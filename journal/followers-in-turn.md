# Gateways take the followers in turn

## The problem

Each router drew one follower of each group by lot. That suits thousands of thin clients, and not a few dozen gateways. By simulation, 20 gateways a region gave the fleet's busiest follower
3.9 times the mean, and left 12% of the followers idle. With 47 groups, a gateway also sent nearly every read in a frame of its own, which costs a follower eight times as much.

## Options for even followers

| Option | Busiest follower over the mean | Verdict |
|---|---|---|
| By lot | 10.2 to 11.8, with 3 gateways and 470 followers | What there was. |
| An operator numbers the gateways | 1.2 and 1.5 in a prototype with 8 gateways and 4 followers a group | A number can be got wrong, and a gateway that dies leaves a hole. |
| A node keeps a roll of gateways, and assigns them | By arithmetic, 1.67 with 12 gateways on 10 followers. With 8, two followers are idle. | Not built. It needs a new message and a second failover, and any rule of one follower for each gateway has this grain. Zones and classes make it coarser. |
| A gateway divides its shards among followers | 1, but with up to twice the streams | Not built. It empties the frames. |
| **A gateway keeps one stream for each group, and moves it from follower to follower** | 1.09 to 1.21 within a group, in 6 s | Chosen (`route/turns.go`). |

I began by designing the roll, since the aim seemed to be few connections. But a connection that is not in use costs next to nothing. What costs is frames, and their number depends on the streams, not on where each one goes.
Turns need no message, no control store and no knowledge of other gateways, so they also work with nodes of the last release.

What they cost:

- **Connections.** Three gateways had 1,410 to 470 followers, against about 630, most of which hedges had opened. A stream of under 256 reads a second takes no turns, so a follower has at most one such connection for every 256 reads a second of its group.
- **Waits.** The next follower may lack a position that the last has just shown. With one gateway, 5,300 reads and 4,200 writes a second on 13 nodes, read p99 was 3.48, 3.69 and 3.69 ms, against 3.10, 3.14 and 3.31 ms before.
  The builds differed in more than turns, so that is an upper bound. A turn for each frame would wait far more often, so a turn lasts at least 50 ms.
- **A frame for each turn.** The next follower first serves a spare copy of a read. Without that, every gateway would lose reads to a dead follower in each round.

Two things had to stay put. The pacer's state moves with the stream, or each turn would begin with a new trial. Feeds keep one follower, since a node must be told all of a listener's channels when it first meets it.

## Full frames

A frame gap of 0.9 ms holds about one read for each of 47 groups at 62,500 reads a second. Two changes fill the frames.

| | Reads a frame, computed |
|---|---|
| 47 groups, 0.9 ms | 1.2 |
| The gap is 0.2 ms for each busy stream, up to 3 ms | 4 |
| Three classes alone | 3.5 |
| Both | 12 |

Measured with both, a read took 0.161, 0.144 and 0.099 packets. The aim was 0.15, so one run missed. The floor is about 0.09. The rest is probably time in which a stall had ended the pacer's hold, since the machine was nearly full.
The old build could not hold that load: it was 1.2 s behind, and took 0.21 packets while it caught up.

In virtual time, one router with 16 groups and 62,500 reads a second showed two causes. Each stall lasts 30 ms, and comes about ten times a second.

| Frames a read | No stalls | The gateway stalls | Its followers do |
|---|---|---|---|
| Before | 0.094 | 0.14 to 0.15 | |
| Frames count as dear whenever the gap is 3 ms, so a stall does not end the hold | 0.094 | 0.077 | 0.12 to 0.13 |
| Also, the pacer moves with the stream when a hedge moves it | | 0.076 | 0.11 |

Real processes could not confirm the first change. On 47 groups with TLS, three runs took 0.174 to 0.182 packets, and the older build 0.172 and 0.184, with a third run that fell 9 s behind.
The host took much of that machine's time, so read p99 was 0.2 to 2 s, and hedges are never held. Followers had 0.72 to 1.62, 0.73 to 1.27 and 0.76 to 1.41 times the mean. So both aims are still missed on such a machine. The second change came after those runs.

The first two attempts to measure this failed, and say nothing of frames. The generator fell seconds behind, and a backlog fills frames by itself: the old build then showed 0.13 to 0.15.

**Classes** are worked out by each client from its sorted list and the layout, one for every 16 groups. Two classes would give 0.125 frames at best, too near the aim, and four double a busy client's frames.
A hash of the address would survive a change of the list better, but gives classes of uneven size. Lists that differ only make frames emptier, so the sorted order won.

## Hot keys

Turns even out a group, and not the groups. With Zipf 0.99 on 500,000 keys, the busiest follower answered 3.9 to 4.5 times the mean of the clients' reads. Merging equal reads in a frame took a quarter of all reads away,
and left the followers with 0.71 to 1.49 times the mean. The aim was 0.7 to 1.4, which two of three runs missed by that remaining skew.

Taking the least age of any equal reads would let one linearizable read make all the others wait, and one forged position fail them. So ages must be within a step of 0.1 s, and a position must be one that a node has named.
I first asked the read's session for that, and so merged no Redis client's read, which brings none.

## Zones and contended hosts

A client ranks its zone's followers first. If it only left contended hosts, the one sound follower of a zone would get all of the zone's reads, so each that is left is replaced from another zone (`spread/tiers.go`).
A read's second attempt goes to another zone, since a lost zone can have more followers than one pass tries. A review follows at once, so a slow read does not keep a client away from home.

With 12 nodes in three zones, all calm reads stayed in their zone, both directly and through gateways. In 14 losses of a zone no read failed. But in some of those, a direct client's reads took as long as the write gap, up to 3 s.
The first read on a new connection needs a round, and a zone's loss stops those until its member is replaced. So a client with a zone now keeps one connection to the follower that it would try next, with a spare read every 23 s.
With 60 direct clients, read p99.9 during a loss was 1.15 s at the median of six. Afterwards the slowest read took under 0.5 s in seven losses of nine, and 2.5 and 3.8 s in the others.
Those two were not traced. The losses came seconds apart, so some clients may not yet have had their connection back. A read that must show a write whose commit only lost nodes knew also has to wait.
