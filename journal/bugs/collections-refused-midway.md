# Below level 3, an import or `restore --tag` failed only at a collection's write

Status: fixed.

**Found by** a review of the code.

**How it showed.** Nothing looked at the feature level, so other rows could be stored before the refusal, also from later lines.

**Cause.** Only a whole restore checked the level.

**Fix.** A tag's plan is refused before its list. An import looks through a file first. From a pipe, it takes a collection for a bad line.

**Cost.** Below level 3, a file is read twice.

**Test.** `TestCollectionsAreRefusedInTimeBelowTheirLevel`.
