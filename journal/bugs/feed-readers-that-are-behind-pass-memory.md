# Readers of a feed held their pages while they searched the log

Status: fixed.

**Found by** the tester of limits.

**How it showed.** 1,000 readers resumed a tag's feed before a change of 950 kB, which 100 MB of log followed. A node of 256 MiB took 1,150 MiB, and none of them got the change in that call.

**Cause.** Each reader read its page, and then searched the rest of the log for a deletion of the tag. No budget counted the page, and all of them searched the same entries.

**Fix.** A reader drops its page before a search. One reader searches for a tag, and the others wait for what it finds. The same crowd now takes the node to 181 MiB, and all get their change. With its cores shared with other work, only 36 got it in their first call. The next call goes on with the search.

**Cost.** The page before a search is read twice.

**Test.** `TestFeedReadersThatAreBehindHoldNoPageWhileTheyWait`.
