# A killed `cascade cert` step could leave the old authority in force

Status: fixed.

**Found by** the tester of the operator's tools, by reading the code.

**How it showed.** `new-authority` first notes the old authority, and then makes the new one. If it was killed in between, a second run said to finish with `renew` and `retire`. Both succeeded, and nothing had been replaced. A `retire` that was killed before it rewrote `ca.crt` left the old one there too.

**Cause.** Each step writes several files, and the next took the first of them for the whole.

**Fix.** Every `cert` step first drops a note that names the newest authority, and rewrites the trust files.

**Cost.** None.

**Test.** `TestAKilledStepLeavesNoOldAuthorityInForce`.
