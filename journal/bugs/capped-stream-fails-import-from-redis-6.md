# A trimmed stream failed the cut-over from Redis 6.2

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A stream got ten entries with `MAXLEN 100` while the import followed. The import called it different and exited with 1, though the entries were the same.

**Cause.** That release keeps neither the count of added entries nor the greatest deleted id. The reader of its dumps makes both up, and the check compared them with what Cascade had counted.

**Fix.** For a stream in that encoding, the check leaves those two numbers out. It still compares the last id, the entries and the groups.

**Test.** `TestTheCheckOfATrimmedStreamComparesWhatItsSourceKeeps`.

**Cost.** None.
