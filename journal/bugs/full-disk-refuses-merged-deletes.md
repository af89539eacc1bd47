# A full disk refused deletes that were merged with puts

Status: fixed.

The tester of Redis clients sent lone `DEL`s to full disks beside a crowd of `SET`s, and about half were refused.

A busy node merges the writes of its connections into one entry, which the primary refuses whole if it has any put.

Connections' deletes now share entries only with each other. When a pipeline's own entry is refused for space, its leading deletes and its reads run again by themselves. A busy shard may need twice as many entries.

`TestAFullDiskTakesWhatWasMergedWithAPut` shows it.
