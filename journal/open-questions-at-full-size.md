# Four open questions from the run of 3,000 nodes

These findings on build b3900276 come from its logs and from reading the code. None was reproduced on a cluster, and only the recorder was changed.

## Seven snapshots of one shard after a power loss

No divergence was detected. A conflicting entry or hash goes through `Copy.Taint`, which logs "found a damaged copy", and no log has
that line. This is no proof: `Branch.check` answers `TooOld` before it compares hashes, so a copy behind its parent's log is never compared.

m210-1 installed from m54-0, m84-2 from m210-1, and five more from m84-2. The six are expected, since a snapshot moves a log's start
past the children. The first is unexplained. Whether it had been stuck is unknown, because the event named neither a position nor a cause. It [now names both](bugs/snapshot-gives-no-reason.md).

## No LOCAL scan through Go succeeded

`enough` counts LOCAL operations as a class of their own, though its message does not say so. The Go clients make 2% of their reads
LOCAL, and aim them at any holder of any sampled shard. With many groups most of those nodes lack the shard, and rightly answer NOCOPY.
If eight shards lie in eight groups, ten tries all miss with a chance of (7/8)^10, or 26%. The recorder now aims most LOCAL reads at
a holder of the tag's shard. The check is unchanged.

## The cut of eu-west

| Seconds after the cut, about | Event |
|---|---|
| 3 to 7 | Nodes give up calls at all five members alike: 230, 341, 240, 270 and 281 warnings. |
| 5.3 | The first waits that end in a swap begin. |
| 6.8 to 7.9 | c0 logs dozens of reads whose callers had left while they ran. No other member does. |
| 7.2 to 7.6 | All four connected members say that they have fallen behind the others. |
| 7.8 | The first swaps end, after 2.4 and 2.6 s. Two seconds later a wait still takes about 1 s. |

So the whole store stalled, and not only the calls to the member that was cut off. The election and a starved leader were not told apart.
Four members cannot all be behind each other. `checkLag` compares its own read, which failed during the stall, with a later read at the
others, and so ends every watch just as the store recovers. A second read of its own would tell the cases apart. But at a hung member that
adds 1.2 s, which takes most of the time that `claimWait` leaves a node to defend its name, so it was not added.

The stall has since been [reproduced and fixed](bugs/store-stalls-after-its-leader-is-lost.md), and those ended watches were its cause.

## Dials by followers

`pool.race` tries every member when calls fail at once, which leaves all five connections failing. `pool.redial` and `hearAgain` then
dial each of them without asking `keeps`. So a frugal client connects to every member of a restarted store, until `tidy` hangs up 5 to
10 s after its last call. While calls go on, it dials all five at least every 750 ms, and otherwise one every 600 ms: 5,000 to
about 23,000 dials a second from 3,000 nodes. The cost in processor time was not measured. A follower now [dials in turn](bugs/followers-dial-a-dead-store.md) in both cases.
