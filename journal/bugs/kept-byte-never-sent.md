# A gateway never sent the last byte of a reply

Status: fixed.

**How it showed.** A client sent a real gateway 120 commands and then 6 MB of blank lines. The last reply came without its final newline in 2 of 2 tries, so the client would have waited for ever.

**Cause.** A connection with 4 MiB of backlog [keeps the last byte of its replies](hang-up-behind-a-full-socket.md), and sent it only with the next reply. A blank line has none.

**Fix.** The byte also leaves at the end of any batch after which the backlog is smaller than that.

**Test.** `TestAReplyEndsAlthoughTheBacklogBehindItHasNoCommand`.
