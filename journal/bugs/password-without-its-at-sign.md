# `import --from` printed a password that lacked its `@`

Status: fixed.

**Found by** the tester of the operator's fixes.

**How it showed.** `redis://user:PASSWORD127.0.0.1:6379` failed with an error that quoted the password.

**Cause.** All before the last colon was taken for the host, and was looked up.

**Fix.** A host with a colon must be an IPv6 address. Any other gets the usual error of a bad URL, which quotes nothing.

**Test.** `TestAPasswordThatLacksItsAtSignIsNotTakenForAHost`.
