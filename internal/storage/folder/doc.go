// Package folder owns a node's data folder: whose it is, who is using it, and
// which of the node's earlier boots it can still vouch for (S9).
//
// A node starts in this order: Open, Bind, open the state and the log (which
// may call EraseBoots), OpenNote, NewBoot.
//
// A boot is one run of a node. A node that finds damage erases its boots, so that no recovery relies on its disk.
//
// # The data folder
//
// The folder holds these files.
//
//   - cascade-node, cascade-node.copy: the format version, the node's name, the cluster id and the feature level.
//     Either copy is enough.
//   - boots: the last 1,024 boots, each with the inode and birth time of the folder, this file, log, log/head and
//     state. Where a mount makes inode numbers up, as an overlay does for folders, the birth time alone counts.
//   - boots.old: the boots before those, up to about a million, so that a loop of failed starts costs nothing.
//   - boots.link: a symbolic link whose inode and birth time each boot records too. cp -a over the folder replaces it,
//     and so is noticed.
//   - intents: for each shard, the last change of its sync set that the node has witnessed.
//   - stops: for each shard, the last boot that stopped in order as a member, and where its log ended.
//   - overwritten/: the logs of copies that another history replaced, if there were any.
//   - layout: the last known layout, so that the node restarts while the control store is down.
//   - control-addresses: the control members' addresses that the node has learned beyond its --control, if any. A copy
//     of the folder forgets them.
//   - standing: what the node has seen of the control store, the boot in which it last caught up, and the shards that
//     it has freed.
//   - seats: for each shard, the runs of nodes that its sync sets have listed, and the last config whose first entry it
//     has applied. cascade recover reads them.
//   - purge: when the node last took deleted data off its disk.
//   - reserve: nothing. It holds space back for a full disk.
//   - log/: the log, shared by the node's shards.
//   - state/: the rows, in Pebble.
//
// A running node locks the folder. A node refuses a folder that is in use, belongs to another node or cluster, has a
// newer format, or holds something else. It names the cause and changes nothing. If another cluster's control store
// takes over 100 ms to answer, the node has by then opened the folder as at any start, and still refuses.
//
// A restarted member may recover a shard only if its disk is *verified*: the boot that the shard's config lists is
// still recorded. Any sign of lost data erases every boot before anything is repaired. The node then starts, catches up
// from others and rejoins as a follower. Renaming a folder within a file system keeps its boots. Copying or restoring
// it does not, whether by cp -a or by rsync.
//
// # The note in shared memory
//
// On Linux, a node writes how far its log is synced to a small file in memory, before it acknowledges anything. This
// note outlives a killed process, does not go back with a restored volume, and ends with the power. At a start, a log
// that ends before the noted point has gone back, so the boots are erased. Any other proves that the disk is whole for
// every run that kept the note, and such a member recovers a shard alone. A run of the folder on another machine, or by
// a release that keeps no such note, ends that proof. So does a sign that the machine was away, since a snapshot of its
// memory takes the note back too. The note also has a digest of the saved intents, and proves nothing for a folder that
// holds others.
//
// Notes are in cascade-UID under $RUNTIME_DIRECTORY, or under /dev/shm if that is not set. The place must be a tmpfs,
// and the folder private to the node's user. Otherwise the node logs a warning and keeps no note, which is safe: a kill
// then counts as a loss of power. A note belongs to one data folder, node and cluster, and holds no data. Each start
// removes the notes of the stopped nodes whose folders are gone. Never copy or restore a note.
//
// A start also ends the proof of the node's other folders, if it can reach their notes. It finds the user's other
// places by links that their runs leave in /dev/shm/cascade-UID. It cannot reach a note on another machine, in another
// container, of another user, in a place that is read-only to it or whose link was deleted or could not be written, or
// whose process still exists. So delete a folder once its node has run from another.
package folder
