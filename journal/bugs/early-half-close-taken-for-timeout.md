# A script that read its replies slowly was taken to have timed out

Status: fixed.

**Found by** the tester of [the fix for timed-out pipelines](timed-out-pipeline-goes-on.md), which caused it.

**How it showed.** A script sent 40 large reads and a write, closed its sending half, and began to read 3.5 s later. The write was refused.

**Cause.** The node dated the hang-up by its first look, which came only after it had waited for the client.

**Fix.** Time spent waiting for a client to take its replies does not count, [if the hang-up can have come in it](slow-reader-write-lands-late.md). A client that closes with replies unread resets the connection.

**Test.** `TestAScriptThatIsSlowToReadHasNotTimedOut`.
