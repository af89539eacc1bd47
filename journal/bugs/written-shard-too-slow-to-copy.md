# A written shard is never copied if that takes over half of `--erase-within`

Status: open.

**Found by** the tester of [the fix for slow copies](slow-copy-outlasts-erasure.md), whose cost it is.

**How it shows.** With `--erase-within 18s`, a node joined over a link of 2 MB/s, while a shard of 30 MB took writes. Its copy started over three times in 80 s, and never finished. No deleted value stayed on any node for over the setting.
By default it takes a shard that needs 84 hours at full speed. A backup or an export has [a like limit](slow-export-keeps-deleted-values.md).

**Cause.** A snapshot is the shard at one point, and the log from there on. Take a value that is overwritten or deleted just after that point. The donor must keep it until it has been sent, and the receiver until the whole snapshot is installed.
So no such copy can both outlast the setting and keep its promise, and erasure wins. The other half of the setting is for the log that the snapshot holds, which stays for up to a third more.

**What was tried.** The donor was made to go on from its present files although the shard had changed. The copy then finished, but the receiver still had a row that the donor had erased, and its other rows were of two points.
Only the donor's log from the first point could mend that, and it has deleted values too. It was not kept.

A real fix sends the shard's writes beside its rows, and applies them to the part that has come. That needs a new format of snapshots and a store that can stage deletes, and was not built.

**What is fixed.** `status` called the cluster healthy, and said that the node was catching up. It now warns of the copy and names the setting, for a new node and for a move.

**Tests.** `TestAWrittenShardIsCopiedHoweverLongThatTakes` is expected to fail. `TestStatusSaysWhyANewCopyWillNeverBeFinished` covers the warning.
