# A read-only token reads recently deleted values from a tag's feed

Status: a limit, [stated among the rights](../../docs/security.md). A feed of changes is meant to show old values.

A review of the manual found it. After `SET` and `DEL`, `CS.CHANGES TAG user AFTER 0` gives the value to any token that may read feeds, as those of `cascade init` and of earlier releases may. That ends [within `--erase-within`](feeds-outlast-erase-within.md), or when the whole tag is deleted.

**Why no fix keeps the manual's promises.** A read-only token may watch a tag, and a feed that resumes on any client from a position that the log still has skips no put, and gives its value.
Let a key be set at position 5 and deleted at 6. A consumer that stopped at 4 asks for the changes after 4, and must get the value. Somebody who looks for deleted values sends the same bytes, with the same token, at the same time, and so gets the same answer.

Each way out breaks one of those. A put with no value, or none at all, is a skip. `TRIMMED` would end every feed that is one entry behind an overwrite. So feeds are [a right of their own](../../docs/security.md#feeds), which an added token lacks unless it is given. The others keep `watch`.

Test: `TestAReadOnlyTokenReadsNoDeletedValue` in `internal/net/auth`, which is expected to fail.
