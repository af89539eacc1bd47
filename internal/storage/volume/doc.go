// Package volume keeps a node alive on a disk that runs out of room. It measures the
// free space, so that writes can be refused in time. It holds a little back in a reserve
// file, in case another program takes the rest. And it lets a write that finds no room
// wait for some, where it would otherwise stop the node.
//
// # Full disks
//
// A node measures its disk four times a second, and more often while it writes fast. It keeps a reserve free: room for
// its next flush and its next compaction, and a margin of 128 MiB, or an eighth of a disk under 1 GiB.
// cascade_disk_reserve_bytes shows the sum.
//
//   - The disk is full when less than the reserve is free. On a member: a follower with room takes its place. Without
//     one, its shards take only reads and deletes. If it was needed as a third disk or a second region, they carry on
//     without it once you end that need, as with cascade remove. On a follower: it carries on within its reserve.
//   - The disk is exhausted when less than half of the margin is free, or a write has found no room. On a member: the
//     same. If the other members have room, they carry on without it. On a follower: it takes deletes, and up to 16 MiB
//     of puts, or less if little is free. Then it pauses its feed and goes stale.
//
// A refused write gets OVERLOADED with the name of the node, and cascade status reports the shards and the disks. A
// batch or a transaction passes only if all that it does is delete. Keys still expire.
//
// While its disk is full, a node gives back the space of deleted keys every second, by rewriting one file at a time.
// Writes resume by themselves once it has the reserve again, and a quarter of the margin more.
//
// A follower also pauses if its next flush would exhaust the disk. The deletes that would free it then come after the
// puts that it cannot take. So from 3 s on it compares its copy with a snapshot, and takes the difference if that frees
// space and fits in the same allowance. It tries one shard at a time, and each again within 4 s. With much data or many
// shards it takes longer, since a node keeps to 8 MiB and one try a second on average. A paused copy keeps no children
// and gives no snapshots.
//
// If even the difference does not fit, the follower downloads the snapshot once more only to measure it. If it would
// fit in place of the old copy, with the margin to spare, the follower frees that copy and takes the snapshot. It does
// so only while the shard has a working primary that does not need it.
//
// Another program may fill the disk, or a quota may end it. So the file reserve holds back up to 16 MiB, and as the
// data grows up to two of the state's files more, and one for each flush that may wait for a compaction. On a busy node
// that is some hundreds of MiB. The node removes it when a write finds no room. That is enough to restart, take deletes
// and give their space back. If it is used up too, writes wait for room, and the node keeps running. The file takes
// space only on Linux.
//
// These cases need an operator:
//
//   - A follower stays paused if a shard does not fit even in place of its old copy, or if another program has left no
//     room for its flush. Give it space, or start it on an empty folder once the data fits.
//   - A file system that reports the lack of space only at fsync, as NFS may, makes the node exit. Its boots are kept.
package volume
