# An import misjudged five kinds of cut-over

Status: fixed before any release.

These showed when [the evidence that a source is still the primary](import-follows-a-replaced-primary.md) was tried with Valkey 9.1, a replica and three Sentinels.

| Case | It did | Now |
|---|---|---|
| One Sentinel and the replica were cut off, and `SENTINEL FAILOVER` promoted that replica, which takes no majority. | The other two outvoted that Sentinel. It exited with 0, and lacked the new primary's write. | It fails if any Sentinel has a higher `config-epoch` under the source's name, since the others will adopt that. |
| A writer had not been stopped. | It exited with 0, and only warned. If a replica was missing too, it said that the copy was whole. | With `--follow` it fails. |
| A writer that had not been stopped only deleted keys. | It only warned, since an expiry is sent as a deletion too. | It keeps each key's deadline, in 8 more bytes. It fails if a deleted key had none, or one that is still over 2 s ahead by the source's clock. |
| A replica was promoted by hand before the import. The source had forgotten it, and the Sentinels still held the source for the primary. | It exited with 0, and lacked that replica's writes. | It fails if a Sentinel can reach a replica that calls itself a primary, or that the source does not list. |
| A replica joined with `dual-channel-replication-enabled`. | `INFO` listed it twice for a while, so the import waited for two, and failed. | The snapshot's connection does not count. |

A failure now also says how many keys were left out.

An ordinary cut-over ended well, as did one under `CLIENT PAUSE WRITE` and one just after a replica's restart. A `SENTINEL FAILOVER` at the moment of the interrupt was noticed.

**What this left.** A promotion from before the import went unnoticed if no named Sentinel could reach that replica. That is [a bug of its own](import-copies-replaced-primary.md), and is fixed too.

**Tests.** `TestAnImportFailsIfAReplicaWasPromotedBeforeIt`, `TestOneSentinelsFailoverOutweighsTheOthers`, `TestACutOverFailsWhileTheSourceIsWritten` and `TestAReplicaThatJoinsByTwoChannelsCountsOnce`.
