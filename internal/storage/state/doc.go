// Package state holds the rows of a node's shards, with each shard's applied point and its receipts, which are the
// outcomes of recent request ids.
//
// All shards share one Pebble database, and each has a table in memory in front of that. Pebble's own log and memtable
// are never used, so all that it holds is durable, and is the state at some applied point of every shard.
//
// # A write
//
//  1. Store.Apply puts an entry's effects in the shard's table and in the row cache, and reads no disk (store.go,
//     table.go, cache.go). The members of a large collection are rows of their own (elements.go).
//  2. The flusher decides when the tables are written out (flusher.go). A flush sorts them into one file, with each
//     shard's applied point and receipts, and Pebble takes that file in one step (flush.go, staging.go, disk.go). After
//     a crash each shard reopens at a flushed point, and the log replays the rest.
//  3. Pebble compacts the files (pacing.go, scheduler.go). Sweeps remove what overwritten keys have left behind
//     (sweep.go, elementsweep.go), and a purge removes deleted values (expunge.go).
//
// # A read
//
//  1. Most reads find their row in the cache, and take no lock (peek.go).
//  2. Otherwise Store.Get looks in the tables and then in the files (get.go). It reads those directly, by an index and
//     a filter that stay in memory (catalog.go, reading.go, filereader.go, resident.go).
//  3. A scan lays the tables over the files' rows (scan.go, pages.go). A command that reads many times uses a View,
//     which holds one position (view.go, pin.go).
//
// # Flushes
//
// A flush starts 30 to 60 s after the first unflushed write, when the tables reach their share of memory, or when the
// log needs room. Each node draws its own time and size, so the copies of a shard do not flush together.
//
// Pebble compacts once 4 to 8 flushes overlap at one key, or once 12 have gathered at all. Rows that a shard got in key
// order, as in a restore, go in a file of their own once they take a MiB. That goes straight to the lowest level if it
// overlaps no other rows. A flush waits for compaction while 24 lie on top of each other.
//
// A deleted tag with more than 16 stored rows gets a range tombstone, as do 128 or more neighbouring rows of a tag that
// are deleted between two flushes. Other rows get point deletes, until a scan has had to pass 4,096 of those in a row.
// Pebble decodes all of a file's ranges at once, so a flush starts another file after 1,024 of them. A file with over
// 4,096 is compacted when the node starts.
//
// # The row cache
//
// Beside rows, the cache holds the files' part of a scan's first page, for up to four prefixes of a tag. A scan lays
// the tables over it, and a flush brings it up to date. Once the cache is full, it takes a page only at its second
// read. A write puts its row in the cache, unless that is a new row of a list: a tag that has had more than four rows
// written since the last flush.
//
// # Reading the files
//
// Pebble writes and compacts the files, and gets and scans read them directly. Each file's key filter and index stay in
// memory, so a get reads one block of about 4 KiB, and an absent key usually none. The kernel's page cache is the only
// cache of such blocks. A block over 32 KiB goes through Pebble's block cache.
//
// While reads have lately had to wait for the device, a node asks the kernel for the blocks of all the gets in a frame
// or a pipeline before it waits for any. On Linux it waits through io_uring, so that other connections are served
// meanwhile. Where that is forbidden, as in a container by default, it uses ordinary reads, and serves about half as
// many pages from the device.
//
// A file stays open once it has been read, up to an eighth of the process's limit on open files. A node of 86 GB has
// about 3,000, so give it a limit of 32,768 or more. One that has just been restored has about 10,000, and needs
// 131,072. Past that share, each read opens its file.
//
// # Keys
//
// A stored key starts with the shard (2 bytes) and a section (1 byte). The sections hold the elements of large
// collections, the expiry index, the receipts, the rows and the applied point, and layout.go has the form of each.
// Receipts are kept in chunks of about 16 KiB at most, and dropped after three minutes.
//
// So a shard, a tag and a scan are each one range. The expiry index may hold stale rows. They are checked before use,
// and flushes sweep them away. A large collection that is deleted or expires loses its elements with the next flush.
// One that a string replaces leaves them behind, where they are never read. After each flush a sweep looks for those in
// one collection for each 512 bytes of elements flushed, and in at least 1,024. It goes on while it finds many. It
// looks at all collections a minute after the node starts, and in each purge.
//
// Each block's index entry has a Bloom filter of the block's tags, a byte for each, as the Pebble block property
// cascade.tags.1. A scan skips the blocks that lack its tag. A file without the property has all its blocks read.
//
// # Memory
//
// The state gets most of a node's --memory: 512 MiB of the default 768. It divides that as follows, and takes it only
// as it is used.
//
//   - 17/32: cached rows and first pages of scans, outside the Go heap.
//   - 8/32: tables: one set being flushed, and one filling. Past 12/32 the node's primaries shed writes.
//   - 5/32: the files' indexes and filters.
//   - 2/32: Pebble's block cache.
//
// The last three are on the Go heap, so garbage between collections comes on top. In a build with cgo the block cache
// is on the C heap, and the collector leaves it half as much again.
//
// Indexes and filters take about 2.6% of the keys and values, if rows have 150 bytes. So the default holds them for
// about 3 GB, and 86 GB need a --memory of about 18 GiB. With less, the lowest level of files gives up its filters, and
// then its index. Each costs a read one more block, which the page cache may hold. cascade_index_wanted_bytes shows the
// need.
//
// # Snapshots
//
// A snapshot is read in snapshot.go or shipping.go, and installed in install.go, shipment.go or patch.go.
//
// A snapshot is one shard at one point, with its receipts. The donor flushes the shard and streams it from its files
// while writes go on. The receiver stages sorted files and swaps them in atomically and durably. Readers see the old
// copy until then, and a failure leaves the old copy whole. If a snapshot does not fit, every second try stages only
// the records that differ from the old copy. Only if those do not fit either is the old copy freed first.
//
// An empty copy takes the donor's lowest files as they are, if they lie within the shard, and only the rest as rows. It
// checks every row, and a crash leaves it whole or empty.
//
// These limits apply.
//
//   - Snapshots that a donor has open: 4 by default; further requests are refused as busy.
//   - Pace of a rebuild for which no write waits: 200 MiB/s for each donor. One that serves readers sends shards of
//     over 16 MiB at 16 to 128 MiB/s, as fast as it still wakes up and reads its disk promptly.
//   - Silence before either end gives up: 10 s, or about 2 s if the donor answers no pings either.
//   - Time to resume after a broken connection: 30 s, or 2 s if another receiver wants the place.
//   - Time that the donor keeps the log after the snapshot: 1 minute from the end of the transfer.
//
// # Damage
//
//   - At start: a wrong checksum, or a file cut short or missing: the node erases its boots and empties the state, to
//     rebuild it. Every footer and up to 32 MiB of blocks are checked, so start time does not grow with the data.
//   - In the other blocks, which are checked in the background from 20 s after the start, without use of the page
//     cache: the node erases its boots, and starts over to repair the folder.
//   - At start: a newer format, or an I/O error other than a bad sector: the node does not start, and no data is
//     removed.
//   - A compaction or a snapshot finds no room: it gives back what it has written. A compaction is tried again soon. A
//     snapshot needs room for what has changed beside the old copy, so it waits for more, or for a time that grows from
//     2 s to ten minutes, and cascade status says so. A flush waits.
//   - While running: damage, an I/O error or a failed sync: the operation fails, nothing more is applied, and the node
//     is told. No read returns damaged bytes.
package state
