# An emptied node replays the whole log

Status: fixed.

**Found by** a comparison with `6e8a7280`, which kept a short log.

**How it showed.** One key was set to 1 MiB a thousand times, and then a follower was emptied. It fetched all 1,001 MiB, and served after 15 to 22 s. The earlier release fetched 1 MiB.

**The cause.** A copy took a snapshot only if no log reached back to it. Once [the log was kept by time](../log-by-time.md), it reached back to the first entry for 15 minutes, however little of that was left in the rows.

**The fix.** Every second or two, a node compares each shard's log with its files (`node/replaycost.go`). If the log is over twice as large, plus 8 MiB, it tells an empty copy that its log does not reach back, whether that is its child or a joiner. That needs no new message, so followers of earlier releases obey it too. The same follower now serves after 0.6 s.
To treat a copy with data in the same way was rejected. It would lose its own log, from which feeds go on, and a region that returns is promised the log.

**The tests.** `replaycost_test.go` in `internal/lab/sim`, `TestAnEmptiedFollowerTakesASnapshotThatIsCheaperThanTheLog` in `internal/server/node`, and `TestTailWithinCountsRetiredEntriesToo` in `internal/storage/wal`.

**What it cost.** A node that was emptied and took a snapshot has no log from before it, so a feed that is behind must go on from another node. The comparison walks the log's index in memory, and asks the state for the size of each shard that has over 8 MiB of log.
