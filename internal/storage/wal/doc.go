// Package wal is a node's log: one stream of records, shared by the node's shards, indexed by shard and synced in
// groups. It implements replica.Log.
//
// # The format
//
// The log is one stream of records, cut into 512-byte sectors and kept in segment files.
//
//	sector = checksum:4 firstRecord:2 flags:2 payload:504
//	record = kind:1 shard:2 length:4 body
//
// There are five kinds of record.
//
//   - A record of the kind "entry" says: this entry replaces the shard's log from its position on.
//   - A record of the kind "commit" says: the shard is committed up to here.
//   - A record of the kind "reset" says: the shard's log is empty, and continues after this point.
//   - A record of the kind "moved" says: this entry was copied forward from an older segment.
//   - A record of the kind "base" says: the shard is trimmed up to this point.
//
// The checksum is CRC-32C, seeded with the sector's number and a value drawn for this log. Each sector is written once.
// Every file starts with a header that holds the format version and the cluster id. head lists the range of the
// segments, and how far the log was synced. Segments are named after their first sector, and grow from 256 KiB to 8
// MiB. A larger batch gets one of its own size, up to 64 MiB.
//
// Members sync as soon as they have something to acknowledge. Followers write and sync about once a second, and those
// that a primary polls as its witnesses do so at each poll.
//
// The log reaches back for --keep-log, which is 15 minutes by default. A follower, a feed or an archiver that was away
// for less goes on from it. The log has two parts:
//
//   - The newest segments take 256 MiB, whatever their age, or a sixteenth of the free disk if that is less, down to 4
//     MiB. They pass that only to keep what the state has not flushed, or what a snapshot in transit will need. They
//     serve a start, a repair and every promise.
//   - Retired segments take the rest of --keep-log, but at most an eighth of what is free beyond the reserve, or a
//     quarter while a move reads them. So they are gone before the disk counts as full. They serve only those who are
//     far behind.
//
// At 4,200 writes a second of 300 bytes, 15 minutes are about 1.3 GB, which needs about 9 GB free beside it. A short
// --erase-within shortens the log too. Before a segment retires, its last few needed entries are copied forward, so one
// stuck shard does not hold it up. A file that ends in .catalog.draft then says where its entries are, in place of an
// index in memory. A start waits for no retired file, and damage to one only shortens the log. Earlier releases remove
// them all.
//
// After each 8 MiB, and at an orderly stop, the log saves a summary of where its new entries are, in about five bytes
// for each. A start reads the summaries, and the stream only from the last one whose entries the state holds. So it
// reads the writes since the state's last flush, which are at most a minute's, and up to about 20 MiB more. A summary
// that is missing, damaged or of another history is ignored. Earlier releases ignore them all. An orderly stop also
// leaves a copy of head in closed.draft, which spares the next start the blank end of the log.
//
// # Damage
//
//   - Blank sectors in the last, unsynced write (power loss, kill -9): the boots are kept. The log ends at the first of
//     them.
//   - A flipped bit in the log, the last synced write included: the boots are erased. The node makes a repair. In the
//     part that a start skips, it is found when that entry is read, and the node then starts over.
//   - A segment is truncated, missing, zeroed or an older copy: the boots are erased. The node makes a repair.
//   - head is missing or unreadable: the boots are erased. The node makes a repair, which loses no entry.
//   - log or state was removed, emptied or replaced; the folder is a copy: the boots are erased. The node uses what is
//     there.
//   - boots or a copy of cascade-node is missing or damaged: the boots are erased. It is written again.
//   - layout is damaged: the boots are kept. It is ignored.
//   - A file cannot be opened or read: the boots are kept. The node exits with the error, and changes nothing.
//   - The log or the state has a bad sector: the boots are erased. The node makes a repair, once no sync set lists the
//     node.
//   - One of the folder's small files has a bad sector: the boots are treated as for its damage. It counts as damaged,
//     once no sync set lists the node.
//   - A write or a sync fails with an I/O error: the boots are erased. The node exits with the error.
//
// A failed read may pass, so it is not damage by itself. A bad sector is a place that goes on failing for a second
// while the device reads another file. The node then waits until no sync set lists it, so that the members hold all
// that it could lose, and repairs the folder. If that has not happened in 15 s, it exits with the reason and changes
// nothing. Replace such a disk soon. A node exits if it needs a fourth repair without having served for ten minutes in
// between.
//
// A repair keeps, for each shard, the furthest run of entries that the hash chain proves and that the state can
// continue from. It copies them into new segments, so it needs free space up to the log's size.
//
// # What cannot be detected
//
//   - Files rolled back in place, together, to an earlier consistent moment, as by a volume snapshot or rsync
//     --inplace, if the note is gone too. Only other nodes and the control store can then tell.
//   - Synced writes that vanish cleanly after a power loss, back to blank sectors or an older copy of the last segment,
//     if head had not yet reached the disk either. head is written after each sync, but is left to the kernel's
//     writeback until a segment is added or removed. So a disk that lies about fsync may go unnoticed.
//
// A disk that tears a write within a 512-byte sector looks damaged. That is safe, but costs the node its boots.
package wal
