# An import could not copy a large collection with a long name

Status: fixed.

**Found by** the tester of imports.

**How it showed.** A sorted set of 50,000 under a name of 150 bytes ended every import with `TOOLARGE`, which named no key. So did the deletion of 100 strings of 1 MB in one shard.

**Cause.** A batch was measured by its ops, while the primary charges each member with its key, and each deletion with its old value.

**Fix.** The import cannot know what a batch will cost, since that depends on what its keys hold. So it halves a batch that is too large, for the rest of that round, and names the key if one op alone is refused.

**Test.** `TestAnImportOutlastsOrdinaryUseOfItsSource`.
