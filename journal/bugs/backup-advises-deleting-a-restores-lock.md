# A refused backup advised deleting a restore's lock

Status: fixed.

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** A backup of a cluster with an unfinished restore said "or delete the key if no restore is under way". After an interrupted restore none is, and the shard would then open with rows missing.

**Cause.** The advice suits only a key that an application wrote before the prefix was reserved.

**Fix.** The error says what deleting the key would do, and advises it only if no restore made that key.

**Test.** `TestARestoreThatHasBegunHoldsEveryShard`.
