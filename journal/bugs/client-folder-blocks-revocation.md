# One client's folder could block every revocation

Status: fixed.

**Found by** the tester of [the fix for a killed step](killed-step-keeps-old-authority.md), which caused it.

**How it showed.** After a client's folder was given to another user, `token revoke` failed for every token, and the list stayed as it was.

**Cause.** Every edit first rewrote the trust files in all clients' folders.

**Fix.** Only the `cert` steps do that, since only they change what is trusted. A token's edit writes its own folder and the list.
At first it still rewrote the others afterwards, and so [failed half-way](token-edit-fails-half-done.md).

**Cost.** None.

**Test.** `TestAClientsFolderThatCannotBeWrittenHoldsUpNoOtherToken`.
