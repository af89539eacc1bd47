# Fencing the runs of a backup or an archive

## The problem

Three bugs had one cause: a run could not tell that it no longer owned its files. [A stalled backup](bugs/old-backup-run-spoils-finished-backup.md) spoilt a finished one,
[a replaced archiver](bugs/replaced-archiver-goes-on.md) went on, and [one whose volume was away](bugs/archiver-writes-past-a-missing-volume.md) wrote elsewhere.
A check before a write is not enough, since a process can be paused between the two, and a request can be held up for any time.

## The options

| Option | Verdict |
|---|---|
| A lease | It needs clocks, and does not stop a request that is on its way. |
| `If-Match` on the manifest alone | It leaves the shards' files open, and does nothing on a server that ignores conditions, such as rclone's. |
| Refuse such servers | It would end backups that work today. |
| A name for each run on every file | Safe everywhere, but every resumed backup would get a new format, and lose the names that the manual promises. |
| Claims, conditions where they work, and names of their own where they do not | Chosen |

Only the last was built. The others were ruled out on paper.

A **claim** is a file whose name has the next number and a random part. It holds until one that sorts later exists. That needs only listings which show finished writes.
A run that no longer sees any claim knows that its storage is away.

**A backup** reads a file's version, checks its claim, and then writes over that version. A later run takes its claim before it looks at any file, so the earlier write comes first or fails.
Progress is kept in the claim, so no run writes an unfinished manifest over another. Without conditions, only the first run uses the plain names, and nothing is deleted.
Two finished manifests may then race, and either is right. The very first manifest could still land late there, so the finished one has a second copy.

**An archiver** checks its claim before each segment, so a replaced one has at most one on its way, with the next number. Its successor fills that number with an empty segment and lists it as **void**.
A restore passes over void segments. Leaving the number out would be simpler, but `c8817e44` could not restore such an archive.

## What is left

By reasoning, each of these needs three runs, two of them with a write held up at once. No test has shown them.

- A backup: one run's record lands after a second has read the records, and the second's upload lands after a third has checked the file.
- An archive on a bucket that ignores conditions: a void segment lands over the first run's last one, after a third run has gone on from that.

`restore --check` would report either.

## The test

`TestAFaultAtAnyCallToTheStorageLeavesTheResultExact` runs each job against an S3 server in memory, about 2,000 times in all. Each call in turn is refused, loses its answer, stalls, has a bit flipped,
lands after the job is done, or waits while a second run does the job. It works on requests and not on `depot.Store`, since the repeats and the limit on stalls lie below that.
