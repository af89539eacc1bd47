# A token's edit reported a failure after it had taken effect

Status: fixed.

**Found by** the tester of [the fix for blocked revocations](client-folder-blocks-revocation.md), which brought it back from `7647529`.

**How it showed.** Another client's folder belonged to another user. `token add` exited with 1, and left a valid token whose folder had no `ca.crt`. `token revoke` revoked, and also exited with 1.

**Cause.** After changing the list, every edit rewrote the trust file of every client, and stopped at the first that failed.

**Fix.** `token add` writes the new folder whole before it changes the list, and neither command touches another folder.

**Cost.** A token's edit no longer mends other folders' trust files. Every `cert` step still does.

**Test.** `TestAClientsFolderThatCannotBeWrittenHoldsUpNoOtherToken`.
