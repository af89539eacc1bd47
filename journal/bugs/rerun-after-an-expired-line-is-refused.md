# A rerun of an import was refused where an expired line came before one of another type

Status: fixed.

**Found by** the tester of the operator's tools, as what [an earlier fix](expired-line-keeps-its-type.md) left.

**How it showed.** Two lines gave an expired hash, and a third continued that key as a set. The import passed, but a run with `--from-line 2` then failed with "of another type". So did 17 of 57 reruns of random files. No data was wrong.

**Cause.** A line is [held back](rerun-of-import-is-refused.md) if a later one replaces its key. Only lines without `continues` counted, although an expired line also leaves no key.

**Fix.** In a run with `--from-line`, an expired line counts too. If it continues a stored key of another type, it is passed over, so it deletes nothing that a later line or a program has written. All 108 runs of the random files then equalled the tester's model.

**Cost.** Such a run no longer reports an expired line of the wrong type. A first run still does.

**Test.** `TestAnImportGoesOnFromAnyLineAroundAnExpiredOne`.
