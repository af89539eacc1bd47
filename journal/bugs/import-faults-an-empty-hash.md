# An import's last check faulted a hash without fields

Status: fixed.

**Found by** CI. `TestTheCopyIsExactAfterFaultsOnBothSides` failed once, with one key that differed, and then passed over 160 repeats. With its writes narrowed to hashes, copies and renames, it failed 10 runs of 12.

**Cause.** In Valkey 9.1, `COPY` of a hash whose fields have all expired leaves a hash without fields. Cascade has no empty hashes, so the key is absent there. The check allowed that only if the source still listed some expired field, so it refused a right copy with exit code 1.
The run in CI did not record its key's contents. That key is the target of several such copies, so this is its likely cause, and not a proven one.

**Fix.** A hash without lasting fields matches an absent key. The narrowed test then passed 12 runs of 12.

**Test.** `TestTheCheckTakesAHashWithoutFieldsForAnAbsentKey`.
