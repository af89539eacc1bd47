# A feed missed a member that was added and removed in one pipeline

Status: fixed.

**Found by** the tester who checked a history of requests.

**How it showed.** `SADD s m` and `SREM s m` were sent together, and no change in the feed had `m`. Two clients' commands could meet in the same way.

**Cause.** Of a run of changes to a small collection, an entry logged only the last. That is right for one atomic write, but a server also merges separate commands into an entry.

**Fix.** The server marks where each caller's write begins, and the primary replaces no change from before that. A transaction still logs only its last, since nobody can see the states within it.

**Cost.** Each merged command on a small collection logs that collection, of up to 1 KiB, as it would alone.

**Test.** `TestAFeedShowsEachCommandThatSharesAnEntry`.
