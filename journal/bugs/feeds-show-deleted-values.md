# A read-only token reads recently deleted values from a tag's feed

Status: open.

A review of the manual found it. After `SET` and `DEL`, `CS.CHANGES TAG user AFTER 0` gives the value to any token, for any tag. That ends [within `--erase-within`](feeds-outlast-erase-within.md), or when the whole tag is deleted.

No fix keeps two promises of the manual: a read-only token may watch a tag, and a feed that resumes from a position skips no put.
A consumer that has fallen one entry behind sends the same request, with the same token, as somebody who looks for the deleted value. A separate right for feeds would take `watch` from today's read-only tokens, or else protect none of them.

Test: `TestAReadOnlyTokenReadsNoDeletedValue` in `internal/net/auth`, which is expected to fail.
