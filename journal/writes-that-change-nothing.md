# A write that changes nothing has no entry

**The problem.** Three `SPOP`s of an absent key took three positions. Each poll of an empty queue was synced on three disks and sent to every follower.

**The rule.** Such a write is a read, as a failed condition already was. It is answered with the end of the log, once that has committed and a round that began after its evaluation has ended.
A round needs no sync, and its proof goes only to followers that asked for one. Fifty clients polled 21,000 and 22,000 times a second, against 16,000 and 13,000, on three nodes with no followers and their folders in memory. One client's rate did not change beyond the noise.

## Why a repeat stays right

Without an entry, the shard does not remember the id. These are the ways in which two attempts can meet.

| Case | What happens |
|---|---|
| The first answer is lost, and the repeat finds a member to pop | It pops it. Nobody saw the first answer, and the write takes effect within its call. |
| The repeat finds nothing, and the first attempt comes late | A repeat is always logged, even if it changes nothing. So the late attempt finds its id, also after a failover. |
| The first attempt's "nothing" comes late, after a repeat has popped a member | The sender must not believe it. Routers already distrusted a late failure, and the outcome now has a mark that puts it in the same class. |
| The primary has been replaced | Its round never ends, and the write is refused as unavailable. |

The third case decides who gets this. An older router would believe the late answer, and lose the member. So the entry is left out only for a sender that [reports its answered writes](freeing-replies.md), which no older one does, and which an older gateway does not pass on.

| Option | Verdict |
|---|---|
| Distrust every late answer, with no mark | A write whose first way is slow but works would lose its confirmation, just when the second way may be dead. Not built. |
| Log only the id, on the members alone | The log would differ between members and followers. Not built. |
| Leave out the entries of a series too | A repeat could then evaluate an early part after a later one. Not built, so pipelined `CS.` writes are still logged, as are writes with a caller's own id. |

The simulator holds each such answer to its model at that position. `cascade verify` sends some deletes without an id, and checks one that finds nothing as a linearizable read.
