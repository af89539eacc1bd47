# Backup: the snapshot stream out, rounds of batches in

## Problem

Four commands move whole data sets. A backup must be taken under load, state each shard's position, and restore into
another number of shards. An import must keep the order of lines for a key, and store 100,000 rows/s on three nodes.

## Options

Only the chosen ones were built. The others were set aside by reasoning, not by measurement.

| Question | Chosen | Set aside |
|---|---|---|
| Reading a shard | The nodes' snapshot stream, which already pins one position, checks its frames and resumes | Paged scans: each page has its own position, and a scan covers one tag. |
| Who may read | A new kind of connection, which needs the admin token and carries no node's name | Letting a token open a node's `stream`: it would share the places that rebuilds need, and hold back the trimming of the log. |
| The files | Compressed JSON Lines, so a restore is an import | The stream's own bytes: faster, but old backups would depend on the layout of stored keys. |
| Order of writes | Rounds. A round keeps the last row for each key, so all its batches go at once. | One batch at a time for each shard: a backup's file feeds only one or two shards, so a restore would wait out every commit. |
| A restore's progress | A key in the target, named for the backup's checksum | A file beside the backup: that may be read-only, and cannot show that the cluster is still the half-restored one. |
| An import's progress | A line number that the user passes back | A file beside the input: a pipe has none, and fixing a bad line changes the input. |
| Parsing | `go-json-experiment/json` | `encoding/json`, whose documentation says that it replaces invalid UTF-8 and lone surrogates. That would change a key silently. |

A follower may be seconds behind, so a snapshot alone is not "no older than the start". Each shard's floor is the position
of a read at age zero, and a donor below it refuses.

## What failed

The first test of that floor put followers 60 ms away and compared backups with the acknowledged writes. It still passed
three times out of three with the floor removed. The test now cuts the only follower off until it has been asked, and
fails without the floor.

## A killed import's last writes

An import was killed while a primary was frozen for 0.13 s, too short for a failover, and the next began at once. The node
then read both connections in turn. In 2 of 25 tries, older lines overwrote 224 and 1,101 of 7,000 keys.

| Option | Verdict |
|---|---|
| Request ids drawn from the batch's content | Exact for two minutes, but rounds would have to be cut alike in every run, and an intended repeat would store nothing. |
| A fence key in each shard, tested by every batch | Exact, but leaves keys in the user's data, and two imports at once would stop each other. |
| The node drops what a closed connection sent | The close waits behind the data that it should cancel. |
| `--from-line` waits for a round of every primary, and a second more | Chosen: 0 of 60 tries. It does not cover a write that the network holds for longer. |

Only the last was built.

## Old data that passes for new

`backup --resume` on a finished folder succeeded, so a nightly job with that flag kept its first backup for ever. Taking it again in place would destroy
a good backup before the next is whole, so it is refused. A restore checked once that the cluster was empty, and then overwrote. It now locks
other writes out, and makes its rows conditional on an absent key if any came first.

A restored cluster also gave the old positions out again. [Restored positions](restored-positions.md) has that decision.

## Measured

A million rows with 200-byte random values, three runs, on 12 cores of a shared 32-vCPU AMD EPYC VM whose load average was
about 40. Sorted exports had the same SHA-256 as the sorted input, also after a restore into 256 shards that was
interrupted once and killed once.

| | Seconds |
|---|---|
| Import, 3 nodes, 16 shards | 3.7, 4.6, 3.5 |
| Backup (156 MB) | 1.3, 1.1, 1.4 |
| Export (237 MB) | 1.3, 1.2, 1.1 |
| Restore, 4 nodes, 5 shards, with 142-148 MB resident | 7.3, 5.3, 4.7 |
