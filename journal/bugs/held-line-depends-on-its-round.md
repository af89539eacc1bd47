# Whether a line stopped an import depended on its batches

Status: fixed.

**Found by** the tester of the operator's fixes. It came from [holding such lines back](rerun-of-import-is-refused.md).

**How it showed.** A file set a string, continued it as a set, and set it again. The import failed if those lines were adjacent, and passed with 100,000 others between them.

**Cause.** A line was held back only if its key's type came from the cluster, and not if it came from the same round.

**Fix.** It is held back in both cases, as the manual says.

**Test.** `TestALineIsHeldBackWhereverItsRoundBegins`.
