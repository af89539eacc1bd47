# A full disk refused some deletes

Status: fixed.

**Found by** the tester of operations.

**How it showed.** `DELIFEQ` and `CS.WRITE key DO DEL key` got "only deletes are taken", so the holder of a lock could not release it.

**Cause.** They reach the primary as commands, and `Op.Adds` took those to add data.

**Fix.** It now knows the four commands that can only delete whole keys. That costs a comparison of names.

**Test.** `TestACommandThatOnlyDeletesWholeKeysAddsNoData`.
