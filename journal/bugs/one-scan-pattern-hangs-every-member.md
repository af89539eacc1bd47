# One long pattern hung every member in turn

Status: fixed.

**Found by** the tester of limits.

**How it showed.** A transaction added 100 members of 1,000 bytes and scanned them with a pattern of 1 MB. Its primary would have matched for five minutes. The gateway repeated it at each successor, so no shard of the group took a write or served a read.

**Cause.** A match takes up to the product of both lengths, and counted as one visit. `SCAN` and `CONFIG GET` charged nothing either. Two kinds of number had the same mistake: `HINCRBYFLOAT` took 3.5 ms to print 1e-4900 as 0, and a score such as 5e-324 takes 18 µs to parse.

**Fix.** Matching counts its steps and stops at a limit. Steps and slow numbers are charged to the [request's budget](../request-budgets.md). A page of any scan ends once matching has taken its share, so a slow pattern gets short pages. A tiny sum is not printed digit by digit.

**Cost.** A transaction with a very slow pattern, or a write of over 20,000 scores below 2.3e-308, gets `TOOLARGE`.

**Tests.** `TestSlowWorkOnFewMembersIsCharged`, `TestASlowPatternGetsShortPagesWithEveryMember`, `TestASlowPatternEndsAPageOfKeysEarly` and `TestASlowMatchIsCountedAndStopsAtItsLimit`.
