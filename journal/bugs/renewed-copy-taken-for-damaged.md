# A copy that had just begun a generation took itself for damaged

Status: fixed.

**Found by** a sweep of `TestRenewing` on new seeds.

**How it showed.** A primary lost power just after it had started a generation for a restore. After its restart a follower told it the previous config. It raised an alarm, gave up its verified disk and asked for a snapshot.

**Cause.** A config of an earlier generation, with a later epoch than the copy's last entry, shows that the shard has gone on without that copy. But a renewal's start keeps the epoch of the last entry before it, and configs may have followed that entry.

**Fix.** A copy that stands at a renewal's start does not judge by configs. A proof of a later entry still shows it that it was left behind.

**Cost.** None.

**Test.** `TestARenewalsStartIsNotJudgedByAnOldConfig` in `internal/protocol/replica`.
