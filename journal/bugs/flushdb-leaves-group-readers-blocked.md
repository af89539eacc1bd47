# After FLUSHDB, most readers of consumer groups stayed blocked

Status: fixed.

**Found by** the tester of queues.

**How it showed.** Twenty workers waited on streams of one database, with one name for their groups. After `FLUSHDB` about five got `NOGROUP`. The others learned of it at the next `XADD`, and made their group behind that entry.

**Cause.** The waiters for a tag's deletion shared a queue if their groups had the same name. One that had made its group again found its own stream empty, and that counted for all.

**Fix.** They share that queue only if they wait on the same streams.

**Test.** `TestEveryConsumerHearsOfAFlushThoughAnotherHasMadeItsGroupAgain`.

**Cost.** A deletion of a tag brings a try for each set of streams at once.
