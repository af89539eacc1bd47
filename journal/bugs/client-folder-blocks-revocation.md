# One client's folder could block every revocation

Status: fixed.

**Found by** the tester of [the fix for a killed step](killed-step-keeps-old-authority.md), which caused it.

**How it showed.** After a client's folder was given to another user, `token revoke` failed for every token, and the list stayed as it was.

**Cause.** Every edit first rewrote the trust files in all clients' folders.

**Fix.** Only the `cert` steps do that first, since only they build on the step before. A revocation changes the list, and then reports a folder that it cannot write.

**Cost.** None.

**Test.** `TestAClientsFolderThatCannotBeWrittenHoldsUpNoRevocation`.
