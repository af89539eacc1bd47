# A restart reads the whole log before the node answers

Status: fixed.

**Found by** the run on separate machines.

**How it shows.** When every member restarts, writes wait for that scan. With 268 MB of log on a disk that reads 25 MB/s, they waited 16 to 19 s.

**Cause.** The log has no index on disk, and the scan also shows that no synced record is missing.

**Why it stayed open.** Format 1 does not let a start skip the part that the state holds. All shards share one stream, a shard's base is in a record anywhere in it, and trimming copies old entries forward.
So no place in the stream divides what is needed from what is not, and only the scan finds each shard's extent.

| Option | Verdict |
|---|---|
| Start the log at the state's point, and forget the rest | A follower that is a little behind would need a snapshot after each restart of its parent, and change feeds would lose their past. The scan would still have to find the later entries. |
| A smaller log | It shortens the scan only by making those snapshots more common at all times. |
| A saved index beside format 1 | It could work. It must be written while the node runs, follow trimming, and be known as stale after an earlier release has run. The skipped part needs a later check, and a repair while the node serves, which the log does not have. |

**Fix.** The last option, as [summaries](../log-summaries.md). A start still reads what the state has not flushed.

**Tests.** `TestOpenDoesNotReadWhatTheStateHolds` and `TestAStartAfterAPowerLossReadsLittleOfALongLog`.
