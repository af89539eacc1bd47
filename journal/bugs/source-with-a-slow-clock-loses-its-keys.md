# An import from a server with a slow clock dropped its live keys

Status: fixed.

Valkey ran an hour slow, and had 100 sessions with 30 minutes left. After the cut-over Cascade had none, and the import had exited with 0.

The snapshot, the stream and `DUMP` give deadlines by the source's clock, and the import stored them unchanged. Its check accepts any key whose deadline has passed.

The import now reads each source's `TIME` between two readings of the cluster's agreed time, and moves every deadline by the difference. It takes the upper bound, so a life may be a round trip too long.
Within 0.1 s it moves nothing, so that deadlines stay exact between sound clocks. It measures again at the end, and fails if a clock has been set by over 2 s. A clock that is set and set back in between goes unnoticed.

Refusing such a source was the other option. But its operator could then only put the clock right, which makes the source itself drop those keys.

A file cannot show a slow clock, since it looks just like an older file. So an import that has met expired keys prints the age that the file claims.

`TestKeysKeepTheirLivesWhenTheSourcesClockDiffers` and `TestAClockThatIsSetDuringAnImportFailsIt` show it, with the tag `compat`.
