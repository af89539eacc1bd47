// Package migrate copies the keys of a Redis or Valkey into Cascade: from an RDB file, or from a live
// server, to which it is a replica. It also copies another Cascade. See journal/import-from-redis.md.
//
// It has been tried with Redis 6.2 and 8.8, files of Redis 8.12, and Valkey 9.1. A compressed bitmap of Redis 8.12
// stops it.
//
// The base file of an append-only folder is refused, since it lacks the later writes. Import a cluster from its
// servers, since its files do not say who owns a slot.
//
// A key replaces one of the same name, and Cascade's other keys stay. So after a failed import, start again with an
// empty cluster: a key that the source has deleted since would otherwise remain. Let no other program use the imported
// keys until the import has ended. A large collection arrives in parts, and so may a transaction.
//
// A key keeps the life that it had left. If a server's clock is over 0.1 s from the cluster's, the import says so and
// moves its deadlines by the difference. It fails if that has changed by over 2 s at its end, so do not set a clock
// meanwhile. A file's deadlines are taken as they are. If some have passed, the import prints the file's age by its
// server's clock, so check that.
//
// # The checks
//
// The last check takes at least 2 s, and watches every primary until all have been checked. The import fails if one is
// written meanwhile, and names the command and its key. That includes a deletion or an eviction. It only warns if the
// key may have expired by the end of the check. The check's own reads can make a full source evict keys, so one that
// saw only evictions is repeated, up to three times.
//
// It tests a snapshot's checksum before it writes anything. Once the snapshot is stored, it reads every key back, and
// compares its type, expiry and all its members. At the end it compares the 10,000 or more keys that changed last in
// each server too. A key that differs is printed as differs "name", and the import fails.
//
// Each key that Cascade cannot hold is named once on standard output. The import goes on with the others, and exits
// with 1.
//
//	left out "visitors": it is of a module's type
//	left out "report": its value has 2000001 bytes, and the limit is 1048576
//	left out "cache:7": it is in database 3
//
// That applies to arrays, modules' types, and KeyDB's collections whose members expire. It also applies to a key or
// member with a name over 1 KiB, and to a value over 1 MiB. In a cluster it applies to a copy on a node that does not
// own its slot, which a move that was given up leaves behind, and which no client sees. The owner's key of that name is
// imported. With --follow, a key is named if it was so at any time. HyperLogLogs arrive as strings, and geographic
// indexes as sorted sets, but Cascade lacks their commands.
//
// # The source
//
// The import is a replica of each primary, which therefore forks to make a snapshot. Where a managed service forbids
// that, export an RDB file. A user needs only these rights:
//
//	ACL SETUSER mover on >secret ~* +psync +replconf +role +info +cluster|nodes +select +command +type +dump +pttl +time +multi +exec
//
// The import acknowledges none of the source's writes, so WAIT does not count it for them, and FAILOVER does not pick
// it. A SHUTDOWN waits for it until shutdown-timeout, unless it has NOW. min-replicas-to-write counts every connected
// replica, so the import looks ten times a second, and hangs up while it could stand in for a real one. After its last
// replica has left, the source still takes writes (journal/bugs/import-counts-as-a-connected-replica.md) for about 0.1
// s, or longer if the import is paused. Import an RDB file if that matters. To stop the writers with that setting, give
// it a large value, such as 99. Add +config|get if you use that setting. Otherwise the import also hangs up while the
// source has fewer replicas than it once had.
//
// The snapshots, and the changes that wait, lie in nameless files in $TMPDIR. The import takes about 20 bytes of memory
// for each key. It repeats the common commands. After any other, such as RENAME or ZUNIONSTORE, it copies that
// command's keys again, which takes time if they are large. After LMOVE it copies only the second list.
//
// It outlasts a broken connection, if the source's repl-backlog-size covers the gap. It also outlasts a minute in which
// Cascade is down, or the source runs a script or lacks replicas. It stops with an error if the source restarts, runs
// FLUSHALL, FLUSHDB or SWAPDB, becomes a replica, or in a cluster moves a slot or fails over. It also fails after a
// loss in Cascade has been accepted. It cannot resume.
//
// # Whether the source is still the primary
//
// The source must be a primary. One that is cut off does not learn that it has been replaced, so the import ends well
// only on the word of others. Each replica that a primary has had during the import must acknowledge its last write,
// which takes up to 2 s. A replica knows of no failover from before the import, so the import also needs one of these
// to start:
//
//   - A cluster of several primaries: they agree on every slot, and each has all the replicas that the cluster lists
//     for it.
//   - A server with Sentinels: name them all. Most must hold it for the primary, at the start and at the end, and none
//     may know of a later failover. Each replica that they list must follow the source, and the two must know it by the
//     same address.
//   - Any other server, or one of those with a replica that is down: make sure that your programs write to it, and that
//     no other server has taken its place. Then give --from-is-primary.
//
// After 10 s without that evidence, the import says do not cut over yet and exits with 1. Find out what became of the
// replica or Sentinel that it names. If no other server has been the primary, the copy is whole. If one has, import
// from that one into an empty cluster.
//
// The import does not start without --from-sentinel if the source has had a replica and has run PUBLISH, as each server
// under Sentinel has.
//
// # The stream of changes
//
//   - A shard's changes come in the order of its log, and none is missed, through failovers, moves and restarts of the
//     command. The lines of one write share a position. Different shards have no order.
//   - With --from-start, a shard's changes go on from exactly the position of its data.
//   - After a crash, the last second or so comes again, and the positions show it. Applying those lines again leaves
//     the same copy. To skip them, drop a shard's lines *below* the last position that you have stored.
//   - After a crash within the present data, a shard gives its changes since then, and all its data again. So the copy
//     needs no cleaning.
//
// The checkpoint is saved every second. It never passes a line that is not yet on the output's disk, or on Linux one
// that still waits in the output's pipe. A kill can leave half a line in a file, which the next run ends. Skip it. The
// command cannot see what your program has read and not yet stored. If that must survive the program's crash, append
// the stream to a file and keep your offset there, or use Go.
//
// # Copying a live cluster
//
// It reads each shard's keys back once they are stored. At the end it compares the keys of the last 10,000 changes or
// more, and fails if the source is written during that check, which takes at least 2 s. Expiries do not count. Use an
// empty target, and let nothing else write to it meanwhile. Positions, versions and session tokens do not carry over.
// The import cannot resume.
//
// A long string or a large collection may expire in the target just before the change that extends its life arrives.
// The import then reads that key's shard once more, and copies the key again.
package migrate
