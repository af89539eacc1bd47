# `EXEC` failed although its absent key never changed

Status: fixed.

The manual admitted it, and `cascade verify` excused it: after a failover, 32,768 deletions, or a delete of the key's tag.

An absent key has no version, so the primary judges by the deletions that it remembers, and fails the watch when it cannot know.

The log knows. After such a failure the node reads it from the watch onward, and tries again if no entry put the key. That costs a read of the log whenever such a watch fails.
If no log reaches back to the watch, a key that came and went has left no trace anywhere, so `EXEC` must still fail.

`TestAWatchOnAnAbsentKeyOutlivesItsPrimary` and `TestWritesOnARealCluster` show it.
