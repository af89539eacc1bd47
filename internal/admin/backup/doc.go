// Package backup moves whole data sets out of and into a running cluster.
//
// Rows leave through readShard, which takes one shard at one position, and enter
// through load. Both sides speak JSON Lines: a backup is an export of each shard,
// compressed, with a manifest, and a restore is an import of those files. An archive
// adds each shard's log to such files, and a restore folds that into their rows.
//
// # A backup
//
// Each shard is read at one position, and has every write that was acknowledged before the command began. After
// --resume, that is when the first run began, which the summary states. Shards are read at different moments, so there
// is no one moment across them. A cluster whose restore has not finished is refused.
//
// A shard comes from the nearest follower that has reached that position. A member is used if there are no followers,
// if they fail, or if they stay busy or behind for 2 s. If a node dies midway, or the shard moves away from it, the
// shard starts again from another. A node serves four such reads at once, beside the four snapshots that it may give to
// other nodes. They share its 200 MiB/s.
//
// A backup's folder holds these files.
//
//   - manifest.json: the format (4), the cluster, its homes, the start and finish times, and its own checksum. For each
//     shard: position, node, rows, bytes and the file's sha256.
//   - shard-00000.jsonl.zst, ...: one shard's lines, which zstd -dc prints.
//   - runs/: a file for each run, with the shards that it has stored. They are deleted at the end, and no restore needs
//     them.
//
// A finished backup never changes. A run with --resume or --group takes over from the earlier runs for its shards,
// which end with an error. In a folder, a lock refuses --resume while another run is alive.
//
// Some buckets have no conditional writes, and some network folders no locks. There only a backup's first run uses the
// names above. Later ones add their own name to a shard's, so that a late upload cannot replace a listed file. Such a
// backup keeps runs/ and any files that it does not list, and has a copy of its manifest in manifest-finished.json.
//
// # Restore
//
// restore first checks the manifest and every file. It writes nothing if the backup is damaged, unfinished or of a
// newer format, or if the cluster has any key. It checks each block of a file again before it stores a row from it.
// restore then locks every shard, and has begun only once that is done. A key that an application wrote between the
// check and the lock is left as it is, and the summary counts such keys.
//
// A locked shard answers other writes with UNAVAILABLE, so no row can undo one. From before its first row it answers
// reads that way too, so no key seems to be missing. That lasts through an interruption, a failover or cascade recover,
// until --resume finishes the restore, and cascade status names such shards. Rows that an accepted loss may have taken
// are stored again. A shard whose lock is gone may be in use, so it gets no more rows. If an accepted loss took that
// lock, --resume finishes the other shards and ends with an error that names this one.
//
// --resume takes the locks over. An earlier run that is still alive then changes nothing more, and ends with an error.
// If the earlier run had not yet begun, and the cluster has been written to since, --resume removes its locks and
// refuses. It also refuses a restore that a release before 3b92399 began.
//
// Keys, values and expiry times are kept, and a row whose time has passed is dropped. Each shard starts a new
// generation, so its positions have 15 or 16 digits and lie above the old cluster's.
//
// Two clusters that are restored from one backup start at random places in that generation. A position from one gets
// TRIMMED or BEHIND from the other.
//
// # Lines
//
//	{"key":"{u42}:profile","value":"ada"}
//	{"key":"{u42}:photo","value_base64":"/9j/4A==","expires_at_ms":1893456000000}
//	{"key":"{u42}:settings","type":"hash","members":[{"name":"theme","value":"dark"}]}
//	{"key":"{u42}:inbox","type":"zset","members":[{"name":"m1","score":17}]}
//	{"key":"{u42}:inbox","type":"zset","continues":true,"members":[{"name":"m2","score":"inf"}]}
//
// These are the fields.
//
//   - database: the number of the key's database. Absent means 0.
//   - key or key_base64: exactly one. export uses standard base64 for bytes that are not UTF-8.
//   - value or value_base64: the same. A value is always a string.
//   - type and members: in place of a value: hash, list, set, stream or zset, and its members. Each has a name or
//     name_base64, which a line may give only once. In a hash it also has a value and may have an expires_at_ms, and in
//     a sorted set a score: a number, "inf" or "-inf". In a list it has a value, and its place for a name. A stream has
//     names and values of its own.
//   - continues: the line adds to its key's collection, and keeps the expiry unless it gives one. It brings back no
//     member that has expired. Any other line replaces its key. export puts up to 500 members in a line, and each line
//     counts as a row.
//   - expires_at_ms: milliseconds since 1970. Absent or null means never. A time that has passed deletes the key, and
//     the summary counts such rows. One from 10^9 to 10^10 is taken for seconds, and refused. import also refuses a
//     date of this century in microseconds or nanoseconds.
//
// The export of a cluster with homes begins with a line that is no row: {"type":"homes","homes":[...]}. It ends with
// another if one was added meanwhile. import stops there unless the cluster has those homes, and prints the list for
// cascade homes import. --from-line 2 goes on without them. Take such lines out for c8817e44.
//
// import overwrites keys that exist, and the last line for a key wins. Blank lines, CRLF and a byte order mark (UTF-8
// or UTF-16) make no difference. Anything else that is not a record, such as an unknown field or invalid UTF-8 or
// UTF-16, stops it, and so does a line that continues a key of another type. Every line before that one is then stored,
// and none after it:
//
//	cascade: line 1042: "value" must be a string
//	Every line through 1041 is stored. To go on, run it again with --from-line 1042
//
// # Interrupting and resuming
//
// Any command may be interrupted or killed. They wait out a failover or an overload for up to a minute, and an
// interrupt gives their writes 5 s to finish.
//
//   - backup goes on with --resume. Its progress is kept in runs/. A shard that is partial or damaged is read again. A
//     finished backup is refused.
//   - restore goes on with --resume, from any machine. Its progress is kept in keys that start with cascade:restoring:,
//     which no client may write and which are deleted at the end.
//   - export FILE goes on with --resume. Its progress is kept in FILE.partial and FILE.progress. FILE appears only when
//     it is whole.
//   - import goes on with --from-line N. Its progress is kept in its output, which names the last line stored. Any
//     earlier line is safe too, so give 1 if it named none.
//
// A killed import may leave writes on their way. Each has a deadline of 3 s, after which no node starts it. So every
// import first waits until each primary has answered, and 3 s more. None of those writes can then overwrite its own.
//
// It may also have stored lines past the one that it named. So a line that continues a key of another type is passed
// over if a later line replaces that key. With --from-line and a pipe or standard input, the import learns that only by
// going on, and fails at the end if no line has.
//
// # Limits
//
//   - $TMPDIR needs room for the shards with large collections that are being read, and for the files on their way to a
//     bucket. Both are encrypted with a key that ends with the command.
//   - A large collection is imported in several writes, so a reader can see a part of it. If a program gives the key
//     another type meanwhile, the import ends with WRONGTYPE.
//   - An import keeps about 50 bytes in memory for each collection that expires within a day.
//   - A shard that cannot commit cannot be backed up, since nothing proves that its copies are current.
//   - restore and import slow down to suit their link. It must carry 256 KiB, or the largest row, within 3 s. An import
//     keeps at most 2 MiB on its way, so where a commit takes 200 ms it loads 10 MB/s. A restore keeps 8 MiB for each
//     group. If a fast link suddenly falls under 0.8 Mbit/s for each 2 MiB, they can give up after their minute, and
//     must be resumed.
//   - An export to standard output cannot resume, and needs room for its largest shard in $TMPDIR.
//
// # The archiver
//
// Run the archiver under a supervisor. After a kill, the same command goes on where the archive ends, from any machine.
// An interrupt first stores every write that was acknowledged before it. The archiver waits out any failure of the
// cluster or the storage, also a volume that is detached. It reads from followers, and no node waits or keeps its log
// for it. Keep a bucket's key in a file. The archiver then takes up a new key at once, and waits out any refusal,
// during which it is not ready. A key in the environment cannot change. So the archiver ends once that has expired or
// has been refused for a minute, and the supervisor can start it with a new one. It also ends if its claim,
// archive.json or key.age has been deleted.
//
// Only one archiver writes a group. In a folder, a second one for all groups is refused. Otherwise the newer one takes
// over, and the older ends with an error. A folder needs hard links. A bucket needs conditional writes only to stop an
// archiver of c8817e44, and the archiver says so if it lacks them.
//
// # Restoring to a moment
//
// --at takes an RFC 3339 time or Unix seconds, with a fraction if you like. Without it, the restore has all that the
// archive holds. A moment that the archive does not cover is refused, and the error names those that it does. For a
// moment in the last 10 s, it waits for the archiver.
//
// The restore first reads every file that it needs, and checks that each entry follows from the one before. From there
// it is like any restore. It can be resumed with the same --at, and run for each group. The cluster gets the newest
// homes that the archive has. Keys that have expired by now are dropped, and published messages are not sent again.
//
// Each shard is restored to a prefix of its log, so no write is there in part. A primary dates each write when it takes
// it, by the cluster's time of day. So dates hold through pauses and failovers, also while the archiver is away. A
// write that was under way at the moment may fall on either side of it. No one node's wrong clock changes a date, since
// an archiver starts only once two hosts have agreed on the time. The archiver's own clock does not count, but a bucket
// may refuse a machine whose clock is 15 minutes off.
//
// restore --check reads every base and segment that some moment needs, and then names the moments that the archive
// covers. With --at it checks only that moment.
//
// # Putting one user back
//
// A restore with --tag makes the tag's keys what they were, and so deletes those that were made since. It asks only at
// a terminal, and not with --yes. --dry-run stops after the list. It refuses a tag that had no key at that moment. It
// also works with a single backup, without --at.
//
// The changes are ordinary writes, which feeds show and the archive records, so they can be undone in the same way.
// They are one atomic write if they fit 2 MiB and 1,000 operations, and the primary's limits on any write. A collection
// takes up to three operations, and up to two for each further 500 members. A large one other than a stream gets only
// the members that differ. Otherwise readers can see a part of the changes, which the command then says, and after a
// failure it must be run again. A key takes several writes only if its own changes fit no single one. An interrupt then
// waits for that key's last write, and any other failure names the key. The tag is not locked. No write that comes after
// the list is overwritten: if a program has written a listed key, the command stops with an error, and says whether it
// had changed any. An expiry does not stop it.
//
// The command reads the tag's whole shard, from the archive and from the cluster. It holds both versions of the tag in
// memory, so allow 1 KB for each small member.
//
// # Gaps
//
// A node keeps its log for 15 minutes by default, if its disk has room. If the archiver or its storage is away for
// longer, the archive has a gap. So it does after cascade recover has accepted a loss. A base or a segment that is
// missing from the storage leaves a gap too, in the moments that need it. The archiver looks for those at its start,
// and then at least once an hour. After its start it also reads the last bases. Only restore --check finds other damage
// inside a file, so run that regularly. The archiver prints a line that starts with ALERT, and takes a new base of that
// shard. The moments before and after the gap can still be restored.
//
// The archiver has three metrics.
//
//   - cascade_archive_lag_seconds: the age of the newest moment to which every shard can be restored.
//   - cascade_archive_shards_uncovered: shards that wait for a base.
//   - cascade_archive_last_gap_timestamp_seconds: when a gap was last found. It outlasts a restart.
//
// # Retention
//
// A shard gets a new base at least once a day, or once in --retain if that is shorter, and after 512 MiB of log. The
// archiver deletes the bases and logs that no moment within the retention needs. So deleted data stays in the archive
// for the retention, and up to about two of those periods more. Nothing is deleted while no archiver runs. Do not let a
// bucket's own rules expire the files. The archiver also aborts the uploads that killed runs have left. In a bucket
// with versioning it deletes the versions of the pruned files too, which needs s3:ListBucketVersions and
// s3:DeleteObjectVersion. Deny those to keep them, and it says so once. Before you restore to a moment that is about to
// leave the retention, restart the archiver with a longer one.
//
// # An archive's files
//
//   - archive.json: the format (4), the cluster, and the shards of each group.
//   - group-000/base/...-shard-00007.jsonl.zst: a base, in the lines of a backup.
//   - group-000/log/000000000042: a segment: 3 s or 8 MiB of the group's entries, each with its date. Its header has
//     checksums, the homes, where each log ends, and the list of bases if that has changed.
//   - group-000/writer/...: the claim of the archiver that writes the group, which it checks before and after each
//     segment.
//
// No file changes once it is written, so the bucket may forbid overwriting, which a single backup cannot work with.
// While it also forbids deletes, the archiver says so and keeps trying. A group gets 28,800 segments a day, even if
// nobody writes.
//
// A restore needs room in $TMPDIR for the compressed logs since the bases, which it encrypts there. It holds in memory
// the changed keys of the shards that it is storing.
package backup
