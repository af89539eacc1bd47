# One long script on the source ended an import

Status: fixed.

**Found by** the tester of imports.

**How it showed.** A script of 7 s made the import exit with `BUSY`.

**Cause.** Every error reply counted as lasting.

**Fix.** `BUSY`, `LOADING` and a full list of clients are waited out for a minute, as silence is.

**Test.** `TestAnImportOutlastsOrdinaryUseOfItsSource`.
