# The base of an append-only folder was imported as if it were all the data

Status: fixed.

**Found by** the reader of other stores' failure reports.

**How it showed.** The import exited with 0, and every write since the last rewrite was missing.

**Cause.** The reader ignored the field `aof-base`.

**Fix.** A file with that field, or the older `aof-preamble`, is refused. So is one named `*.base.rdb`, since a Valkey replica takes its primary's snapshot for a base without marking it.

**Test.** `TestTheBaseOfAnAppendOnlyFileIsRefusedUnderAnyName` and `TestImportOfAFile`.
