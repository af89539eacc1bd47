# A long name that lived briefly made the last check abort

Status: fixed.

**Found by** the tester of imports.

**How it showed.** After `SET` and `DEL` of a name of 2,000 bytes, the check ended with `TOOLARGE`, and no key was named.

**Cause.** The key had gone when it was to be copied again, so it stayed among those to compare.

**Fix.** It is named as soon as its write arrives, and is never compared.

**Test.** `TestALongNameThatHasGoneIsNamed`.
