# Deleted data leaves the disk in purges

**Problem.** A deleted value stayed in the log until 256 MiB more had been written, and in the state until a compaction happened to meet it. On a quiet cluster neither ever came.

The bytes turned out to lie in six places:

| Place | What removes it |
|---|---|
| The log | A trim by time |
| A file beneath the delete | Taking every file that is older than the purge down to the lowest level |
| A file that a freed or replaced copy was cut out of | Pebble keeps the whole file, and rewrites one of the lowest level only when something comes down on it. So the purge writes one of its keys again, unchanged. |
| A delete that went down without meeting anything, and names its key | The same |
| The expiry index, which names keys | A sweep |
| The elements of a collection that was deleted or overwritten blindly | The same sweep. It also takes a step after each flush, and each second on a full disk. |

## Options

| Option | Verdict |
|---|---|
| Compact at each delete | A tenth of Murmur's writes are deletes, and each would rewrite a file. |
| Take down only files with deletes, as a full disk does | It misses overwritten values, and Pebble learns a file's count of deletes only later. Sequence numbers are known at once. |
| A key for each user, to be thrown away | The keys would need this very erasure, and every read a decryption. |
| Trim the whole log at each purge | Two purges would do in place of three. But just after one, a feed or a follower that is a second behind would find nothing. |
| **Three purges in the promised time, each dropping the log up to the one before** | Chosen. |

Only whole segments can be dropped, and on a quiet cluster one holds weeks. A purge therefore fills the present segment with records that change nothing, at most 8 MiB as a rule. Ending a segment early would have needed a new format.

The time of the last purge is in the folder, or a node that restarts daily would never make one. It is a flag of the node and not a policy of the cluster, so that it works without the control store.

**The price.** With writes spread over all files, a purge rewrites the whole state. At the default, 86 GB in 56 hours are 0.4 MB/s, beside about 5 MB/s of other compactions.

**What this missed.** Five more places came to light later: [the manifest](bugs/manifest-keeps-deleted-members.md), [receipts](bugs/replies-outlast-erase-within.md), [the heads of sorted sets](bugs/trimmed-member-stays-in-its-head.md), and [the log](bugs/moves-carry-deleted-values.md) and [the files](bugs/shipped-files-carry-deleted-values.md) that come with a moved copy.

**Tests.** `TestDeletedDataLeavesEveryFolderOfAQuietCluster` searches the folders of real processes. `TestExpungeLeavesNoDeletedBytes` has a case for each place in the state.
`TestWhatAnyCommandStoredIsErasedAfterAMoveAndARestart` has one for each write that `COMMAND` lists. It waits for those whose replies hold the marker only with `-erase-replies`, which takes over three minutes.
