# Buckets without conditional writes were unusable or unfenced

Status: fixed.

**Found by** the tester who compared the code with the services that it relies on.

**How it showed.** One that answers a condition with 501 took no archive and no encrypted backup. One that ignores it let two archivers write a group, and let two first runs each write `key.age`, so that one's files could not be read.

**Cause.** Conditional writes were the only fence.

**Fix.** A command tries the conditions on a file of its own, and does without those that fail. [Claims and void segments](../fencing-backups.md) fence archivers on any bucket. A run that makes an identity also keeps it under a name of its own there, and readers try them all.

**Cost.** Six small requests at the start of a command that writes.

**Test.** `TestNoBucketLetsAFileBeCreatedTwice`, `TestAKeyThatLandsLateLocksNobodyOut`, and `TestAFaultAtAnyCallToTheStorageLeavesTheResultExact` on a bucket that ignores conditions.
