# Continuous backup

**Problem.** A backup was whole, local and unencrypted. Whatever was written after it was lost with the cluster, and one deleted user could not be brought back.
The same format had to serve a restore for each group ([restore-by-group.md](restore-by-group.md)) and collections ([backup-of-collections.md](backup-of-collections.md)).

**Decision.** The archiver is a client. It takes bases as a backup does, polls each shard's feed once a second, and stores the primaries' own hash-chained entries in one segment for each group every 3 s.
A restore folds the entries over the base, and stores the result under the existing locks. No node keeps anything for the archiver.

## Options

The others were set aside by reasoning, but for the first way of dating.

| Question | Chosen | Set aside |
|---|---|---|
| Dating entries | The primary puts the time of day in each. | Marks from reads at age 0: they are only as fine as they are frequent, they wake resting shards, and there are none during an outage. Pairing the log time of an empty write with the archiver's clock: that was built first, and [gave wrong dates](bugs/pause-misdates-archive.md). |
| Fetching | A read at age 1 s, then pages up to its position | A feed that is always open: a request for every write, and its empty answer proves nothing. |
| The index | Each segment's header has the group's state, and points to the last one that has the list of bases. | An index that is overwritten: a second upload each time, and a crash between the two. The list in every header: about 140 KB every 3 s for a group. |
| Fencing | The next segment's name is created only if it is absent. A new run claims at once, so the older one loses in every group. That proved too little, and [claims](fencing-backups.md) were added. | A lease needs clocks. A plain race could end both runs, each losing another group. |
| Groups | Fixed when the archive starts | Following the layout: a moving shard would need a handover between two archivers. |
| Replay | Fold in memory, and store each key once | Sending the entries again: more writes, and a lifetime that has passed by now would delete a collection that a later entry made permanent. |
| Encryption | age, with one identity for each archive under the user's secret | A cipher mode of our own. The secret on every file: scrypt for each segment. |
| S3 | minio-go, with credentials from the environment alone | Amazon's SDK: many more modules. Its default chain also asks a metadata service. |
| One tag | Write the difference, atomically if it fits | Deleting the tag first: a large user would be empty for a while, and the tag's feed would lose its past. |

## Measured

Four writers ran while one primary was killed and the next was paused, with five nodes on two cores of a very busy machine. With the first way of dating, thirty moments were compared with the clients' record, in each of two runs.
Every one was a prefix of each shard's history. None missed a write that had been acknowledged, and the latest write in any had begun 1.3 ms after its moment. The lag reached 4.3 s in both.
`TestEveryMomentIsAPrefixOfTheHistoryThroughFailovers` prints these.
With 256 shards on four nodes, and 6,700 writes a second on the same two cores, the lag was 1.0 to 4.1 s in 25 samples.

## What went wrong

- `--retain` first had a plain default. A restart without the flag would then have cut a month's archive to a week. The archive now remembers it.
- A restore to the present was refused, for the seconds that the archiver lags. It now waits.
- A mistyped tag or time would have deleted a live user, since the tag had no keys then. That is refused.

## The price

Each entry is six bytes longer. An idle group still gets a small file every 3 s. A gap in one shard makes that time unrestorable for a whole cluster, though not for tags in other shards.
No archiver has run at 48 groups, and no restore has replayed a whole day of logs.
