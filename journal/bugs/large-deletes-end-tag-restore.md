# `restore --tag` and `import` could not replace over 64 MiB of values

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A tag had gained 150 strings of 500 KB. Each try to put it back got `TOOLARGE`. So did an import whose collections replaced such strings.

**Cause.** Both counted a delete by its key, while the primary counts the old value.

**Fix.** A write that is refused as too large is halved.

**Cost.** None.

**Test.** `TestPuttingATagBackDeletesMoreThanOneWriteCanLookUp` and `TestAnImportReplacesMoreThanOneWriteCanLookUp`.
