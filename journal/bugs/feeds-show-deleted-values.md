# A read-only token reads deleted values from a tag's feed

Status: open.

A review of the manual found it. After `SET` and `DEL`, `CS.CHANGES TAG user AFTER 0` gives the value to any token, for any tag. That ends when the log is trimmed, within `--erase-within`, or when the whole tag is deleted.

A feed is the log, and the right to read includes it. Leaving out replaced values would break the promise that a feed has every change. A separate right for feeds would take `watch` from today's read-only tokens, or else protect only new ones. Neither has been built.

Test: `TestAReadOnlyTokenReadsNoDeletedValue` in `internal/net/auth`, which is expected to fail.
