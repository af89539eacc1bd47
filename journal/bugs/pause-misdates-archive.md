# After a pause, a restore to a moment had writes from after it

Status: fixed before any release.

**Found by** the tester of backups, by reading.

**How it showed.** The archiver was stopped, and the cluster was paused for 4.5 s. A user was deleted 1.5 s after a moment. A restore to that moment had the deletion and the writes after it, and gave no warning.

**Cause.** Entries had only a log time. The archiver measured its offset from the time of day with an empty write, and took that to hold for a primary's whole term.
But log time stands still whenever a primary is over 150 ms late, so that request ids outlast a pause. Entries that were dated by an earlier measurement came out too early, and those dated by a later one too late.
The writes of a primary that came and went while the archiver was away had no exact dates at all.

**Options.**

| Option | Verdict |
|---|---|
| Measure after every poll, and warn where two measurements differ | It costs a write a second in each busy shard, and only bounds the dates from an outage. |
| An extra entry after each pause and takeover | Positions would depend on how busy a machine is. |
| A new kind of effect | Every entry would have to be rewritten for older clients' feeds. |
| A date in every entry, after its request id | Chosen. Every release reads the first 16 bytes of that field, and passes over the rest. |

**Fix.** From feature level 3, a primary dates each entry by its wall clock, held within the bounds that the hosts' clocks have agreed. The archiver's measurements, its writes and the restore's warning are gone.

**Cost.** Six bytes in each entry, or 22 in one that has no request id. `backup --follow` needs level 3.

**Test.** `TestWritesKeepTheirDatesWhileTheArchiverIsAway`.
