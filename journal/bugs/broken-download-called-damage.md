# A download that broke off was called damage

Status: fixed.

**Found by** the tester of imports and restores.

**How it showed.** `restore --check` said that a whole, encrypted backup might have been tampered with.

**Cause.** Every error of a read was reported as damage, and the decryption hid the cause.

**Fix.** A download goes on from where it broke, if the file's ETag is still the same. All checked reads go through `depot.Read`, which puts a failure of the storage first, and reads a file twice before it calls it damaged.

**Cost.** A damaged file is read twice.

**Test.** `TestABrokenDownloadGoesOn` and `TestADownloadThatFailsIsNotCalledDamage`.
