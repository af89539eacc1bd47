# New copies in a row kept deleted values in a donor's log past `--erase-within`

Status: fixed.

**Found by** a reading of [the fix for slow copies](slow-copy-outlasts-erasure.md).

**How it showed.** With `--erase-within 30s`, a follower was drained and undrained every 5 s, each time just before a member turned its log. Deleted values stayed in two members' logs for 35 s.
A stream of 22 joins that were not timed so kept none for over 20 s, and a copy before every second turn none for over 26 s.

**Cause.** A new copy asks its sources how far back their logs reach, and each then holds its whole log for a moment. A turn of the log copies the held entries forward, where they stay for a third of the setting more.
Each hold was short, but nothing limited how often one entry was held.

**Fix.** A donor's hold no longer covers an entry that is older than half of the setting, by the hosts' agreed time. No snapshot is open for longer, and no new copy takes so old a past. The same run then kept nothing for over 26 s.
Ending the holds inside the log was not chosen, since the saving of a replaced history holds it too, and must lose nothing.

**Cost.** A hold searches the log by date, which is at most about twenty small reads. Entries from below feature level 3 have no date, and are held as before.

**Test.** `TestNewCopiesInARowKeepNoEntryPastItsTime`.
