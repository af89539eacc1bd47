# Telling a failed node from a busy one

Fixed timeouts of a few hundred milliseconds repair a fault quickly. They also blamed healthy nodes in several ways, and
each repair is work for a cluster that may be short of processor time already. Every case below has a story in
`internal/lab/sim/suspicion_test.go`, `hearing_test.go` or `together_test.go` that fails without its change.

## Starved machines

On a starved machine followers left healthy parents. A stale follower also probes two candidates for each of its 86 shards
every 40 ms, so suspicion itself takes the processor.

| Option | Verdict |
|---|---|
| Longer timeouts | Every real stall and failover pays, on every cluster. |
| A moving average of delays | One real stall would lengthen the wait for the next. Not built. |
| The third-longest delay of the last 8 to 16 s, of a peer's answers or of the node's own steps | Chosen. One or two delays are faults, and change nothing. Waits grow by four times that, up to 1.5 s, and probes slow down. |

I first measured 63 nodes on one or two cores, and took 2,021 moves against none for the gain. Repeats gave 688 to 2,580 against
860 to 1,290. The logs showed that both builds moved only while the cluster started, and that the counts were followers moving back. Even
starvation slows everyone alike, and few are blamed. Uneven starvation is what does it, so each node was instead stopped at random, as
`docs/failures.md` describes. Each cell has two runs:

| Build | Left a parent, first 10 s | Next 30 s | Evictions | Excess lag p50, ms |
|---|---|---|---|---|
| Fixed timeouts (a4b4f9b) | 89, 87 | 378, 364 | 2, 3 | 35, 136 |
| Delays remembered for 8 to 16 s | 30, 21 | 0, 0 | 0, 0 | 18, 20 |
| And forgotten after 3 calm seconds (a6e2385) | 38, 44 | 8, 9 | 0, 0 | 17, 14 |

The long memory is calmer, but a head that stalled a few seconds after a bulk load was then left so late that lag reached 956 ms and
886 reads were refused. A starved start still moves a few dozen followers, who return within a minute.

The first version repaired a stall on a starved machine only after 4.2 s. A node that finds itself 150 ms late restarts
every silence that it was timing, and a starved node is always late. Now only a lateness beyond its habit does that.

## Members that were taken for slow

On separate machines, secondaries were evicted as slow during or after a bulk load, and so were their replacements. In a
run of 630 nodes on busy machines, a recruit was evicted 2 to 5 s after it joined, several times. Those machines were not
instrumented, so the causes are inferred from their logs. Two rules cover them:

- If the primary is itself often late, and late pings explain a quarter of the member's delay, the member must be slow
  eight times as long. I did not use the pings alone: a lone member that is starved should go in 3 s like any other.
- A recruit that has never kept up gets twice as long as the last, up to 20 s. In the story, where every candidate is as slow
  as the evicted member, the shard went through 15 configs in 11 s before, and goes through at most 6.

The two secondaries that were evicted as silent after a region healed fit [catch-up on a narrow link](catch-up.md).

## A secondary with nobody to ask

A secondary asks the other one before it takes over. When it could not, it went ahead at once.

| Seen | Cause | Now |
|---|---|---|
| A secondary in a deaf region deposed a healthy primary, for a gap of 7.5 s | The primary holds a far member for 1 s while it recruits, so the secondary's 850 ms won. Its swap got out, and it never heard that it had. | One that hears no other region, or that hears the primary and gets no answer, waits 1.5 s for the primary to drop it. |
| A recruit took over from a running primary whose "connection closed" | Probably a connection to the primary's run before a power loss, which is reset only when it is next used. The story reproduces the effect from that cause. | It gives the primary 200 ms and four round trips to answer on a new connection. |

The 1.5 s was a race, which the secondary won whenever the primary's swap was slow. On separate machines the control store answered nobody for 2.5 s
of such a cut, and the gap was 6.8 s. Two secondaries in one deaf region did not even wait, since each had the other's word.

| Option | Verdict |
|---|---|
| Wait longer | Still a race, and a lost region pays for it. Not built. |
| Always read the control store first | Proves that it can hear, but adds a long round trip to every lost region. Not built. |
| The primary's rule, below: no swap until something has come from as far as the primary, or from the store | Chosen (f4889d2). A survivor that hears a third region loses no time. |

One that hears the store and no member also needs a recruit that answers, since it could commit nothing without one. Simulated gaps for a lost region, on one seed:

| Regions | Before | After | With the store down for 2 s, before | After |
|---|---|---|---|---|
| 6 | 1.57 s | 1.57 s | | |
| 3 | 1.62 s | 1.62 s | 2.61 s | 2.61 s |
| 2 | 3.24 s | 2.38 s | 3.25 s | 3.38 s |

The last was 3.88 s at first. A new primary held its lost predecessor for a second while it looked for a far recruit, although it had been looking since before its takeover.

## A primary in a deaf region

On separate machines, a primary's region could send and heard nothing for 20 s, and its shards took no write for 22 s. The primary found its far member
silent and recruited a neighbour. Its swap got out as the first packet on an open connection. All three members were then deaf, so nobody could take over.

A longer wait before dropping a far member would race with the control store's election, and would slow every ordinary loss of one. Instead the primary
proposes nothing until it has heard, since the fault, from another region or from the control store. It asks both while it recruits, so a healthy
primary loses no time. The far secondary's takeover then wins.

The first version made a deposed primary wait the 1.5 s as well, after the 2 s that it already yields. Two of 3,655 random
seeds then left a follower without a proof for over 5 s. It is now exempt.

## A primary whose links slow down

Four of about 277,000 random seeds left healthy copies without a proof, after one node's links gained 0.8 s each way. I had taken that node for the far secondary.
In the three seeds that still replayed, it was the primary. It lost one secondary a moment before the other, and its swap beat their takeover. Late answers then flowed again, so it was never
silent, and it led on links that a proof has to cross three times. A scratch test that draws only such delays, on 3 to 7 nodes, counted the failures:

| Build | Failed |
|---|---|
| Before | 7 of 5,893 |
| A primary that has lost every member drops none | 6 of 5,418 |
| Nor one whose last member is halfway to silent | 6 of 5,626 |
| And a secondary replaces a primary whose every answer is 0.8 s late for a second | 0 of 8,180 |

The first two could not be enough: one answer that was on its way restarts the wait, so no order of timeouts holds. They stay because they spare a useless swap, and
give the quicker repair. The third needs a witness or a recruit that answers promptly, so slow links everywhere depose nobody.

Of 37,224 more seeds, one failed in the tree. A follower left a healthy parent for the old primary, whose proof was newer, and heard too late that it had been replaced.
While it still serves, a follower now passes over a candidate with such links, unless its parent has them too. Another 34,316 passed. If the parent never recovers,
the follower refuses reads for a moment before it moves.

## After a cut

The simulator healed every link at once. Real connections have backed off, and return one by one. With lanes that do so, and with one queue for all that a node
sends, it showed four ways to lose a healthy member:

| Seen | Cause | Now |
|---|---|---|
| A member of the healed region deposed the primary, or evicted the far secondary | Its first news came from somebody else. | Its doubt lasts as long again as the cut, up to 1 s. |
| The same, for silence on one shard | Pings were back before the live lane. | The other lanes get 1 s. |
| A far secondary was evicted as slow after a cut of under a second | The outage counted as slowness, and its average took half a second to fall. | An outage counts only as silence. |
| The primary was deposed a second after the cut healed, in 20 of 20 seeds | It invited a follower of the healed region, and sent it the whole backlog with no budget. Its pings waited behind that. | It passes over a recruit that lacks over 16 entries and 1.5 s of the log (10fce7b). At the tree's 256 entries, a link of 3 MB/s still failed 19 of 20. |

None of these is proved to be what real machines met. There, in two cuts, two primaries each evicted a near secondary within 70 ms of each other, 0.9 and 10 s after the healing.
Both times all four were on the same two machines, so the path between those probably [stalled](packets.md), as it also did with no cut.

Still open: if all that a secondary sends shares 3 MB/s or less, the backlog that it feeds delays its acknowledgements, and it is evicted as slow. At 5 MB/s it stays.
And when a cut ends just as a far secondary loses patience, a follower's frames may come before any member's. That looks like the loss of both members, so it takes
over: in 2 of 20 seeds that were timed for it.

## Shards that drifted apart

Each shard chose its parent and its recruit alone. In the run of 630 nodes, one node's 86 shards sat under two parents for
a minute, and one eviction put 40 shards on one recruit and 35 on another. Each split doubles the frames.

- A copy that changes parent now sets an example, which the node's other copies follow if the new parent is as fresh for them.
- Shards with the same members wait up to 3 s for the recruit that one of them has got, unless they cannot commit.
- Five good offers were meant to take five seconds. Those asked for in doubt counted too, so a follower could move back in 200 ms.

## The drill's strays were its own

The drill had counted seven nodes that moved without cause. The nodes' logs of four stalls and four kills, in which it again
counted seven, gave each the reason "a better parent is healthy again". They were returning from the fault before: the drill
had waited only until the victim's subtree was as large as it had been, which is so once one child is back. It now waits for the
same tree, sorts moves by their reason, and reports the reason of each stray.

## A new member's request ids

A recruit indexed each shard's two minutes of request ids in one step, and a takeover all that were left. A hot shard has millions.
The state now hands them out in pages, about 16,000 to a step. A takeover that lacks some waits for them in steps that follow
each other at once, so it takes as long as before, but the node answers pings. The simulator's pages hold 32, so most of its runs
take this path.
