# A page of changes ends before its pipeline's own write

Status: fixed.

**How it showed.** `TestRealCluster` failed once on busy cores. It sends `CS.DEL` and then `CS.CHANGES` in one pipeline, and the page ended just before the delete.

**Cause.** A page has what its copy has applied, and a follower may get a write a few milliseconds after the writer's answer. Other reads wait for the session's position, but a feed's `AFTER` is where it starts.
The page was a true prefix, and the next one would have had the delete. The scans before it in that script had just begun to share a round, which probably made the race easier to lose.

**Fix.** `CS.CHANGES` behind a connection's writes first waits until the copy has them. `TestAPageOfChangesShowsTheWritesBeforeItInItsPipeline` fails without that.
