# A restored shard starts a generation that any member can begin

## Problem

A position is a bare integer, and a restored cluster gave the same integers out again. In a test, a feed that resumed at the old cluster's
position 12 got 14 entries and no error, and so skipped the first writes after the restore. An old version could match `IFVERSION` in the same way.

A new generation solves that, but the one from `cascade recover` has a hole. Only the promoted copy can begin it, so if that node dies before
the first commit, the shard waits for an operator. That is right after a loss, and wrong for a restore.

## Options

Only the last was built. The others were set aside by reasoning.

| Option | Verdict |
|---|---|
| Refuse positions from before the restore ended | The positions that skip writes are the later ones. |
| Pad each log past the backup's position | The old cluster went on after its backup, by an unknown amount. |
| Found every cluster in a random generation | Every position gets 15 digits, for the sake of the few clusters that are restored. |
| Add an offset at the edge of the node | Every position and version in every reply would pass through it, on the hot path. |
| The restore acts as `cascade recover`, and repeats that if a primary dies | It needs the control store's credentials, and a killed restore leaves the hole open. |
| A log entry announces the jump, and the config stays | A successor must commit its start entry after that one, while other copies have already jumped. |
| The primary ends its log, and then swaps the config (S14) | Chosen. Every member then has the same log, so each can work out the same starting point. |

## Three details

**A member must tell a renewal from a loss.** After a loss, its old log proves nothing. A new field in the config would be dropped by a
node of the last release that passes the config on. So the number says it: renewals take multiples of 8, and losses skip them. The gap also keeps
the new positions above those of an old cluster that accepted a few losses after its backup. There are 63 such generations. A chain
of restores that has used them all starts again at 8, and old positions then get `BEHIND` in place of `TRIMMED`.

**One backup may be restored twice,** and both clusters get the same generation. So the last entry's hash picks the start among 2^43 places.
A position of one falls within the other's first billion entries about once in 9,000 shards.

**`AFTER` with an old position passes.** It cannot be refused, since a client that read the empty cluster holds such a position by right.
The read is of the restored data, which is all that there is.

## A delete during a restore

Deleting an absent key logs nothing, so a row that arrived later brought the key back. The primary's memory of deletions, which `WATCH` uses, sees
neither that nor anything before a failover. So a shard refuses other writes while it holds a [lock](restore-locks.md).

The lock also makes the condition on each row needless, if the shards are still empty once they are locked. So the restore looks again, and keeps the
condition only if it finds a key. A million rows into four nodes with five shards, in seconds, with the load average between 40 and 110:

| | This | `99a3844`, in turn with it |
|---|---|---|
| Every row conditional | 11.1, 11.2, 10.9 | 5.6, 4.8, 5.1 |
| Conditional only beside other keys (chosen) | 6.3, 9.3, 6.2 | 4.9, 4.9, 5.7 |

## What failed

- The simulator found a shard that waited for an operator beside an intact member. That member had restarted and been fed the new starting point. Recovery
  took that as proof that its disk had lacked a committed entry. `TestAMemberThatIsFedARenewalsStartCanStillRecover` keeps the case.
- The first guess was that renewing empty shards costs nothing. Each makes the primary flush, and every other copy install a snapshot. With 256 shards on six nodes:

| Renewals at once | Seconds before the first row | Evictions |
|---|---|---|
| 256 | 6 | Some, and 227 shards left their planned members |
| 16 (chosen, for each group) | 8 | None |
| 6 | 17 | None |

Each is one run, on 12 cores of a shared 32-vCPU AMD EPYC VM whose load average was 30 to 60. A copy could rename its own log's end, as a successor does, and
need no snapshot. That was not built.
