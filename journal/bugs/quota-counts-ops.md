# A token's limit counted operations, and not keys

Status: fixed.

**Found by** a review of the code, and shown by the tester of tokens.

**How it showed.** With a limit of 100 a second, `MSETNX` wrote 60,000 keys in 5 s. Through a gateway that lends its token, the reads of a transaction counted as writes, and a third of five small transactions a second were refused.

**Cause.** Go and Redis clients each had a count of their own. Both took a command that the primary evaluates for one write, and the first also counted checks and reads.

**Fix.** `command.KeysWritten` counts for both.

**Cost.** Each evaluated command of a write is looked up in the table once more.

**Test.** `TestAWriteCountsTheKeysThatItMayChange`.
