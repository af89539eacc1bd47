# What a node does when its disk is full

**Problem.** A write that failed with `ENOSPC` stopped the node. Members get the same bytes, so they stopped together, and a start needs
room too. On four nodes with a 512 MiB tmpfs each, 99a3844 stored 260 MB of 100 kB values. Three of the nodes then exited, and a read failed.

## Refusing in time

| Option | Verdict |
|---|---|
| Refuse below a fixed share, such as 5% free | 50 GB lie idle on a 1 TB disk, and 25 MB on a 512 MiB one do not hold a single flush. |
| Refuse below a fixed size that fits the worst compaction | Eight flushes of 64 MiB and the level below them come to about 600 MiB. A laptop with less free could not run `cascade dev`. |
| Refuse below what this node's next flush and compaction need, and a margin | **Chosen.** It was 128 to 190 MiB on the 512 MiB disks. |

The log's budget of 256 MiB would have been half of such a disk. It now follows the free space, at a sixteenth. The log forces a flush when
it passes its budget, so flushes and level 0 shrink with it. That also covers several nodes on one disk, none of which knows of the others.

The refusal is `OVERLOADED`. It already means that nothing was written and that waiting may help, old clients know it, and an import waits it out.

## One full member

Refusing whenever any member is full would let one disk stop a shard. Evicting a full member at once would, with equal disks, leave two
members that are about to be full too. So there are two degrees. A full member is replaced only by a follower with room. Only one that has
lost most of its reserve, which refused writes cannot have caused, is dropped with no replacement.

The first version handed over as soon as the primary was full and a secondary's last acknowledgement showed room. The simulator showed a
needless takeover whenever all disks filled together. The secondary must now answer a later round.

## A disk that something else fills

No margin survives another program. A write that finds no room therefore removes a preallocated file, and after that it waits. A `write`
can be repeated safely. An `fsync` cannot, so that still stops the node. Compactions and snapshots fail instead of waiting, since a waiting
compaction would hold the space that the log needs for a delete.

The same file detects quotas, which `statfs` leaves out: a disk counts as exhausted until the file can be made again.

## Getting the space back

Pebble compacts when more is written, and a full disk takes nothing. Each run below filled the four disks with writes, took the rest with
`dd`, restarted the cluster, and deleted three keys in four. They are single runs on a busy machine.

| Version | Outcome |
|---|---|
| a4955eb: push each file with deletes down, with a reserve file of 16 MiB | No space came back in 30 s. |
| d83ebb0: first cut those files where the lowest level's files end | Writes resumed 16 s after the deletes. One node of four stayed at 4 MiB free. |
| 6871bb1: the reserve file also grows by two of those files | Writes had resumed by the last delete, and every node recovered. |

My wrong guess was that a compaction of one file is small. A flush of deletes is one small file that spans every key, and Pebble may ingest
it just above the lowest level. Its compaction then rewrites the whole store. In a test with 12 files, one compaction wrote 7, and with the cuts none
writes more than one. A cut is an excise of a key that is too long to exist, which splits a file without rewriting it.

The third version reserved 76 MiB, because a store's first files are whole flushes. It is now held to an eighth of the data.

## A follower that has paused

A follower whose own disk is too small pauses its feed, and so misses later deletes. It could drop its copies and fetch them again, but it
would do so for ever while the data does not fit, and it would give up a copy that a recovery might want. It [takes a patch](bugs/k25-full-follower-misses-deletes.md) instead.
