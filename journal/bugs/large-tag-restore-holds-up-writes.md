# `restore --tag` of a large collection held up other writes

Status: fixed.

**Found by** the tester of the operator's tools. It came with [the fix for small tags](small-tag-restore-is-not-atomic.md), and was never released.

**How it showed.** While a sorted set of 150,000 members was put back, other keys' writes waited for up to 3.2 s.

**Cause.** The command halved its changes until the primary took them. So every write was near the largest that a primary allows, and some were refused only after all their work.

**Fix.** It tries one write if the whole may fit. Otherwise readers can see a part anyway, and it makes writes of 256 KiB, as an import does.
In two runs each, the worst wait fell from 1.1 and 1.7 s to 0.1 s.

**Cost.** That tag takes 50 writes in place of two. The command took 2.8 and 4.7 s, against 2.3 and 4.4 s.

**Test.** `TestATagThatFitsNoWriteIsPutBackInSmallOnes`.
