# A key that expired just before a SET was not announced

Status: fixed.

**Found by** the tester of connectors.

**How it showed.** Of 100 keys that were set again 10 ms after their deadlines, about 62 were never announced as expired.

**Cause.** A put looks at no row, so it replaced a due key before the sweep had logged its end.

**Fix.** A put looks at its row if that may be due, and then logs the delete first, like any other write. The state's index of deadlines says so from memory, and is not asked while the shard has nothing due. Looking at every row whenever some key is due was rejected, since a cache with cold keys would then read its disk for each `SET`.

**What is left.** [Two narrow cases](set-hides-the-expiry-of-a-last-field.md) are still replaced in silence.

**Tests.** `TestW1APutLogsTheEndOfTheDueKeyThatItReplaces`, `TestW1APutLogsTheEndOfALifeThatHasYetToCommit` and `TestMayBeDueMissesNoDueKeyAndNeverWaitsForTheDevice`.

**Cost.** A put of a due key waits for a check of the time, and adds an entry. In a mass expiry of cold keys that outruns the index, puts read their rows from the disk.
Three nodes, a gateway and `valkey-benchmark -P 32 -c 16` shared three cores of a busy machine, in three alternating runs. Plain `SET` went from 48,000–56,000 a second to 48,000–58,000. With `PX 300` on 200,000 keys, so that some are always due, it went from 40,000–56,000 to 34,000–40,000.
