# A damaged link or size in a file could take all memory

Status: fixed.

Fuzzing the decoders of files, and reading them for it, showed three places that trusted a number before anything had checked it.

| File | The damage | What happened | Now |
|---|---|---|---|
| A control member's database | One byte makes a branch page lead to itself | bbolt's cursor descended until memory ran out, at each start | The member first walks the pages, and reports the database as damaged |
| A segment of an archive | The size that its compressed header states | Up to 64 GiB were taken before zstd's checksum failed | Over 2 GiB is refused |
| A summary of the log | An entry's size, under a right checksum | A read of that entry took 4 GiB | A summary with an entry beyond its end is ignored, and the log is scanned |

bbolt's own `Check` would not do for the first, since it recurses through the same loop until its stack overflows. The walk reads the head and the elements of each page once.

The seeds of `FuzzDatabase`, `TestADamagedSizeInAHeaderTakesNoMemory` and `TestASummaryWithAnEntryBeyondItsEndIsIgnored` show them.
