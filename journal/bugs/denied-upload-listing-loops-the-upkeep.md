# Without the right to list uploads, an archiver listed its whole log every 10 s

Status: fixed.

**How it showed.** A key lacked `s3:ListBucketMultipartUploads`, which the manual calls optional. From its first pruning, the archiver listed the log's folder 18 times a minute, where it should once an hour.

**Cause.** The refusal counted as a failure of the pruning, which was then repeated after a fixed 10 s.

**Fix.** The refusal is told once, and the pruning goes on. The pause after any other failure of the upkeep doubles, up to its usual period.

**Test.** `TestPruningSucceedsWithoutTheRightToListUploads`.
