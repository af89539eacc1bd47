# A node spent its reserve before the deletes came

Status: fixed.

**Found by** the attempt to fix [a full follower](full-follower-keeps-deleted-space.md), which asked whether a member can be stuck too.

**How it shows.** Three nodes held 180 MiB in 16 shards, and their emulated disks were then cut to what they used, as if another program had taken the rest. Three keys in four were deleted 14 s later.
In three runs of six, writes came back only after 35 to 42 s. In five of the six, one node had given back nothing 5 s after that. No run passed the promised minute, but a store by itself,
with the room of its reserve file, gave back nothing in 65 s in three runs of three. It took under a second if the deletes came at once. Nothing is lost or wrong. In two runs where the members filled their own disks, writes came back at once.

**Cause.** A full node rewrites its level 0 even if nothing is deleted, and first cuts it into parts. With so many files there, Pebble compacts the parts by itself, ahead of the node's own requests, and only into the next level.
Each such step fits, takes some of the reserve, and frees nothing, since a file stays until its last part is rewritten. When the deletes come, there is no room to rewrite one file of the lowest level.

| Option | Verdict |
|---|---|
| Make no cuts until a file has deletes | Built, and not kept. The reserve was whole when the deletes came, but one run of six still took 47 s. Any delete lifts the rule, and so would the removal of an old receipt. It would also keep a full disk from giving back overwritten rows one file at a time. |
| Keep part of the reserve for compactions into the lowest level | The deletes must pass through the level above, and would be refused with the rest. Not built. |
| Stop Pebble's own compactions while the parts exist | Its option for that is fixed when it opens, and its scheduler cannot choose the node's compaction over its own. Not built. |
| Let the reserve file cover all the newer files | Chosen, for those that one cut goes through. |

Since reclaiming [goes in order of key](full-follower-keeps-deleted-space.md) and cuts only where it is about to rewrite, the store by itself was stuck in 3 runs of 27.

**Fix.** The node's own rewrite spends the room just as Pebble's does, and that is sound if it can finish. So the reserve file also holds the size of the upper files that one cut goes through: one for each flush in level 0, and one for each level between.
On three busy cores, the store by itself was stuck in 12 runs of 12 before, and in none of 12 after.

**Cost.** The file is larger by the most that those files have taken since it was made. Each is at most a 256th of the disk, and there are usually four to eight. So a disk is full some hundreds of MiB sooner, or up to about 3% if it is small. With 180 MiB written at full speed, the file took 98 to 147 MiB, against 21 to 26.

**Test.** `TestTheLastRoomIsKeptForDeletes`.
The space must return within twelve passes, with fewer writes than the first rewrite took, and within 5 s unless the race detector is on. One pass takes 0.2 s, and up to 16 s with that.

Without the fix the space failed to return in only 19 runs of 30, since that depends on where the first rewrite runs out of room. So the test also requires that this rewrite finishes, and keeps Pebble from doing it beforehand.
It then failed in 30 runs of 30 without the fix, and in none of 60 with it. A `synctest` bubble in place of the 5 s hung, because Pebble kept repeating a refused compaction, and so the bubble's clock stood still.
