# A restore of a tag took an expiry for a write, and destroyed live data

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** With no other writer, `restore --database` of 200,000 keys, half of which were expiring, failed ten times in a row and brought back at most 2,055. A hash with 5,000 expired fields among its saved ones was deleted and never put back. One whose fields went on expiring was cut to a tenth.

**Cause.** Each write was guarded by its keys' versions, and any conflict ended the run. An expiry changes a version. A piece whose fields have all expired changes none, though the next piece assumed that it had. A collection was deleted by its first piece, and pieces were packed into writes with no regard for keys.

**Fix.** After a conflict the command reads the tag's log, takes the versions from it, and writes again unless a program has written one of the keys. It drops expired fields from the list, and stores those that expire soonest last. It never splits a key that fits one write, and of a large collection it writes only the differences. [The decision](../putting-a-tag-back.md) has the options, and [one case stays open](failed-restore-leaves-a-huge-key-in-part.md).

**Test.** `TestPuttingATagBackTakesNoExpiryForAWrite`, `TestAHashIsPutBackWhileItsSavedFieldsExpire`, `TestALargeCollectionThatDiffersLittleIsPutBackInOneWrite`, `TestAFailedRestoreOfATagLeavesEachKeyAsItWasOrAsItWasSaved` and `TestAnInterruptWaitsForTheKeyInHand`.

**Cost.** A key of 256 KiB to 2 MiB is now one write of that size, where it was several small ones. Each expiry that meets a write costs one more attempt and a read of the log.
