# The expiry of a busy key was announced twice

Status: fixed.

**Found by** the tester of limits.

**How it showed.** A transaction looked at each of 20 keys twice just after its deadline, and a subscriber got about 40 announcements.

**Cause.** An evaluation noted a due key at every look, and each note became a logged delete.

**Fix.** It notes each key once. That came with [the fix for entries that were too large to send](entry-too-large-to-send.md), and costs a map for a write that meets a due key.

**Test.** `TestW1APutLogsTheEndOfTheDueKeyThatItReplaces`, in its case with two looks.
