# An import from a source with two databases always exits with 1

Status: open.

**Found by** the tester of applications.

**How it shows.** A Valkey has keys in databases 1 and 2, and each gets an import of its own. Both copy their database exactly, name every key of the other as left out, and exit with 1. The manual allows a cut-over only after exit code 0.

**Cause.** `loader.store` and `replay.findOpaqueKeys` count another database's key as an omission, even if the operator has named the one to copy.

**A fix to try.** If a database is named, print one count for each other, and exit with 0. Many URLs end in `/0` by habit, so that alone must not hide the other databases. Better still, copy them all in one import.

**Test.** `TestAnImportOfOneNamedDatabaseSucceedsBesideAnother`, which is expected to fail.
