// Package node runs one server. It joins the pure protocol in package core to a
// disk, a network and a clock, and serves clients.
//
// # A write
//
//  1. The mesh's listener hands a client's connection to serveClient (listen.go, clients.go), which answers each frame
//     of requests with one frame. A Redis client goes to package resp instead (redis.go).
//  2. A follower passes the write on to the primary, together with other clients' writes (forward.go).
//  3. The primary prepares it outside any step, and refuses it if its caller has given up (writes.go, deadline.go). It
//     waits if the followers can apply no more (intake.go). Many writes then share one place in the line for the engine
//     (sharedsteps.go).
//  4. The engine runs a step of package core under its lock (engine.go). A write that is long or needs the disk goes to
//     a worker (workers.go).
//  5. The step's frames leave for the secondaries (outbox.go), and its entries go to the log (storage.go).
//  6. The step that commits the write queues its answer, behind any new credits for the sender (credits.go).
//
// # A read
//
// A read takes no step unless it has to wait. Most are copied from the row cache a batch at a time (cached.go,
// turns.go). Any other is judged against the position and the proof that the last step published, and then reads the
// state (reads.go). One that lacks a proof leaves its frame (later.go), asks for a round (wants.go) and waits
// (waitroom.go). Large answers take turns (bulk.go), and feeds read the log (follow.go, watches.go).
//
// # Beside the requests
//
// A start opens the folder and finds the node's place in the cluster (join.go, enrol.go, name.go). From then on the
// node adopts layouts (layouts.go), carries swaps to the control store (configs.go), vouches for a restarted store
// (vouch.go), and gives and takes snapshots (snapshots.go). Operators see it through status.go, metrics.go and
// events.go.
//
// # Steps and threads
//
// A node runs core in steps under one lock, on whichever goroutine brought the input. A step sends its frames before it
// applies or ticks, unless inputs wait for the lock. Then it sends long ones after it has unlocked. It leaves many or
// long entries to a goroutine that applies them. A write that is long or needs the disk goes to a worker, and a new
// member reads its request ids beside the steps. A node keeps GOMAXPROCS as low as its load allows, unless that
// variable is set, and adds one for each long job or wait for the disk. On a full machine only a lasting need changes
// it, since each change stops the process. On Linux its threads ask for 0.3 ms time slices, so that a frame does not
// wait behind a compaction.
//
// On Linux, an idle client's connection is parked: it has no goroutine and no buffers. poll queues those that have
// input for a few workers, and starts another worker whenever one blocks. The reads of one such turn share a ping and a
// request for rounds. While few connections are ready, the loop itself answers a Go client's small frame, as far as
// that takes no wait. On other systems each connection waits in a read of its own, and runs the same code.
//
// # What is shed
//
// Pings, replication and the tree are never shed. The protocol takes all peers' waiting frames in one step, and about
// 500 of all clients' operations in another. So each waits for about two steps, in a group and a crowd of any size, and
// a node gains speed as it falls behind. Connections with more than 512 bytes of requests in hand take turns, as many
// at once as the node has processors and at least four. Forwarders and status need no turn. A write whose caller has
// given up is refused before any work is done for it.
//
// Catch-up and snapshots have their own lanes, and budgets of about 130 and 200 MB/s for each donor. Catch-up's is on
// top of the live rate, and counts 512 bytes more for each entry. A member spends half of it, and less while its pings
// to a far child queue.
//
// Nodes that are short of processor time wait longer before they blame each other, so overload causes few repairs. On
// Linux, a node whose threads wait for a processor four times as long as they run takes turns
// (journal/full-machines.md) with its neighbours, and no longer interrupts them. ps -Lo cls then shows B.
//
// These are the other limits, from the caller inward. Package route has those of a client, which also apply to the
// Redis commands that a node passes on. RESP stands for package resp.
//
//   - RESP, when a pipelined command waits on a node or a gateway for every 24 KiB of its memory, and at least 16,384
//     do: the connections with more than 8 share them evenly. One that has its share takes no further command until
//     some have ended.
//   - RESP, when large commands and replies take 1/64 of --memory: further ones go by way of files, another 1/64 at a
//     time.
//   - Any node, when an eighth of --memory, or 32 MiB if that is more, waits for Go clients that send or read slowly:
//     it hangs up on the one that has gone longest without progress. While the frames of such clients still take a
//     quarter as much, other frames of over 64 KiB wait. Only a forwarder with a server's certificate is exempt.
//   - Any node, when Go clients' frames fill one buffer of 64 KiB for each MiB of --memory, or 256 if that is more:
//     further frames of over 2 KiB wait in their sockets, for up to 3 s, and then count toward the limit above.
//   - Any node, when a read's answer passes 64 KiB: it waits for one of a few places in which such answers are made:
//     one for each 128 MiB of --memory, and at least two.
//   - Any node, when a read of collections passes 64 KiB of members, or 4,096 visits: it waits for such a place too,
//     but never takes the last. It is shed after 4 s, and stops once its caller has left. A Redis client that hangs up
//     within 0.1 s of its last command may still be listening, and counts as gone only after a reply.
//   - Any node, when 16,384 reads wait for a position or a proof: further reads that would wait are shed.
//   - Any node, when the keys of Go clients' waiting reads take a sixteenth of --memory (at least 8 MiB), or half of
//     that on one connection: further reads that would wait are shed, unless their keys take at most 1 KiB.
//   - Any node, when a Go client has over 1 MiB of answers left to take: its watches read no more changes until it has
//     taken them.
//   - Any node, when 49,152 watches wait for a change, or half as many on one Go client's connection: further watches
//     are shed. They take no room from reads.
//   - Primary, when 16,384 writes or 16 MiB wait on a shard, or 64 MiB on the node: writes are shed.
//   - Primary, when its disk is behind: an eighth of --memory in log (at least 32 MiB, at most 64), or 3/8 of the
//     state's memory: writes are shed.
//   - Primary, when a member's disk is full: all writes but deletes are shed, until a follower has taken its place or
//     it has room.
//   - Primary, when an eighth of its followers, and at least three or most of them, stay 250 ms late and do not gain:
//     writes wait before their step. The limit is at least 1.25 times the usual load, and ends 3 s after it was last
//     filled. Package credit has the rule.
//   - Primary, when most followers that still advance lag by 1 s: every 250 ms, a quota for each shard falls to 3/4 of
//     what the heaviest wrote, but not below 64 KiB/s. It rises by a quarter once they keep up. Lag does not count for
//     2 s after the primary's own proofs have stalled. Nor does that of a follower which is back from an absence,
//     unless it would need longer to catch up than it was away.
//   - Primary, when request ids would outgrow a quarter of --memory at a rate that fills an eighth in 4 minutes, even
//     as old ones go: writes slow to that rate. What it applies as a secondary counts too, but its own shards always
//     share a third of that rate.
//   - Primary, when a write has waited 3 s for the device, or behind long writes: it is shed.
//   - Primary, when a secondary's disk is behind: each shard may write 64 KiB/s, until it has caught up.
//   - Follower, when its feed is 250 ms late, and one shard floods it: that shard pauses its feed, and catches up from
//     the log, so that the others stay fresh.
//   - Follower, when its disk is behind: its copies share 16 MiB more. One that has used its share pauses its feed, and
//     later catches up from the log.
//
// A disk that has been behind for 3 s shows in cascade status and in cascade_disk_stalled_seconds.
//
// A read that a node can answer at once is never shed, since refusing it would cost as much.
//
// A node does not rely on its clients to be polite.
//
//   - A copy that has had no proof for 5 s refuses reads at once, in the same frame as the other answers.
//   - It takes 1,000 batches a second that are mostly such reads. Past that, it leaves each connection that sends one
//     unread for up to a second.
//
// # Bad input on the wire port
//
//   - A key, tag, value or batch past its size: TOOLARGE.
//   - A frame over 16 MiB, or a list of over 1,000 keys: TOOLARGE, and the connection closes.
//   - A malformed frame: ERR, and the connection closes.
//   - A position far ahead: BEHIND, at once.
//   - A client that leaves over 1 MiB unread: its requests are no longer read, and after 10 s it is dropped.
//   - Over 8,192 waiting reads on one connection, or too many bytes of them: OVERLOADED.
//   - Watches whose changes the client does not take: no more changes are read for it, so 1 MiB and two answers wait at
//     most.
//   - A token's client that calls itself a forwarder or a router: it is served as any other client.
//   - More than --max-clients connections: too many connections. Peers have their own allowance.
//
// --max-clients applies to Go clients and to Redis clients separately. Its default is what fits beside full caches,
// within the limit on open files.
//
// # Memory
//
// --memory is for the whole process. Its default is 768 MiB, or follows a container's limit. The page cache gets what
// the process leaves of a container of that size, about a fifth when the node is busy. While blocks come from the
// device, the Go client's reads that need one wait for it eight at a time, and delay no others.
//
// The setting is shared out as follows.
//
//   - The program, links and the log's index: about 85 MiB.
//   - The state: 3/4 of the rest, and at least 1/4 of the setting.
//   - Request ids, on members: about 6 bytes for each write of the last 210 s, or 35 from a crowd of clients that each
//     write seldom, or about 50 if the caller chose the id; at most 1/4 of the setting.
//   - Requests in flight, and garbage: what is left.
//
// The collector runs as often as it must to stay within the setting, unless GOMEMLIMIT is set. The limit is soft: if
// what is in use does not fit, the process grows. That happens below about 128 MiB, with a slow disk, and with many
// busy connections. Leave a fifth more in a container, which a node of 256 MiB needs for a thousand that pipeline.
//
// The keys and values of clients' requests and answers have the budgets above, however slowly a client sends or reads.
// A parked connection takes about 8 KiB under TLS, whatever it has sent (journal/idle-tls-buffers.md). A connection in
// the middle of a request has a goroutine and a small buffer, which no budget counts.
//
// # Rows that are not in memory
//
// The protocol's steps run one at a time, so rows are read from the device outside them.
//
//   - A delete, an increment or a condition: a worker reads the rows. While the device is slow, the node reads 64 at a
//     time, and the writes take turns. Only later writes of the same keys wait behind one.
//   - A new lifetime whose entry has no value: the table gets only the version and the deadline. A read takes the value
//     from the files, and so does the next flush, which writes the row whole.
//   - Expiry: the next rows of the index are checked in the background, from 250 ms before their time. Every 50 ms a
//     node deletes up to 100 keys of each shard that it leads, and 7,000 more in all.
//   - Removing stale rows from the expiry index: one shard at a time gives a large batch, which flushes check in order
//     of key. So they read the files in order, and not once for each write.
//   - A scan past deleted rows: it skips those of the tables without visiting them, jumps over a range, and passes the
//     others of the files without a lock. One that passes 20,000 rows which were deleted since the last flush starts
//     the next. A long scan leaves its connection's line, so only that connection's other waiting reads are answered
//     after it.
//   - A watch: it wakes only when its tag changes, and reads the log outside any step. An idle watch costs a request
//     every 0.8 s.
//
// # Deleting for good
//
// The least --erase-within is 11 minutes, since a write's reply, such as a popped member, is kept for up to three and a
// half to answer a repeat.
//
// Three times within --erase-within, a node makes a purge. It drops the log up to the last purge, and rewrites each
// file of the state that has changed, on a quarter of a core. So a shorter time has costs. Change feeds and returning
// followers may find only a third of that time in the log, and a copy that moves takes no more along. And a node whose
// writes are spread out rewrites all its data in each purge, so leave it at least a minute for each GB. A shard keeps
// its old files while it is being copied, so a backup or an export must read each within two thirds of that time. A
// copy to another node drops its pace after a sixth of it. It starts over after half of it if the shard has changed,
// and cascade status says why. cascade_erased_until_seconds shows how far a node has come. Alert if it is older than
// the setting.
//
// These are not covered:
//
//   - A node that is stopped, that is not fed, or whose disk has no room to rewrite a file. It catches up afterwards,
//     and meanwhile its feeds give TRIMMED for any change that is older than the setting.
//   - Backups, archives, and the conflict- and abandoned- files. cascade status warns of such a file once it is older
//     than the setting.
//   - Blocks that the file system has freed. Encrypt the disk if that matters.
//   - A member that a release before feature level 4 removed from an end of a large sorted set, until the set is next
//     written.
//
// # Overwritten writes
//
// Before a copy of another history is freed or replaced by a snapshot, the node writes its log to a file in
// overwritten/. The start of the file's name says why.
//
//   - conflict-: another copy contradicts it. Before the log come the rows that are older than that, as put lines.
//     cascade status warns until the file is deleted.
//   - abandoned-: the shard has begun a new generation, as after cascade recover --accept-loss.
//   - uncompared-: it has missed a rebuild of the control store, and cannot be compared with the other copies. Usually
//     it was only behind. The second purge after that removes the file, so it stays for at least a third of
//     --erase-within.
//
// The first two kinds outlast --erase-within (journal/bugs/replaced-writes-outlast-erasure.md), since they may be the
// only record of confirmed writes. If the file cannot be written, as on a full disk, the copy stays as it is, and
// cascade status names the node. A copy whose own checksums or hashes are wrong is repaired without a file.
//
//	{"position":812,"epoch":3,"op":"put","key":"{u42}:profile","value":"ada"}
//	{"position":813,"epoch":3,"op":"delete","key":"{u42}:photo"}
//
// op is put, expire (a new lifetime for the value that the key had), delete or delete-tag, and the other fields are
// those of an export. The file holds all that the log still had of the shard, oldest first. So it usually starts with
// writes that both histories share, and may end with some that were never confirmed.
//
// The change of a collection has the op members, with type, whole, members and removed as in a feed. A score is a
// string, and is left out if it is zero. Saved rows give each member of a large collection a line with the op member.
// Ignore those of a key whose next line is missing, or is not a members without whole.
//
// # One node for each id
//
// A node that starts at another address than its id last had waits 3 s, or 16 s while a control member is silent, since
// the holder may be listening to that one. If the node at the old address is running, the new one exits, and the
// cluster notices nothing.
//
// One that is frozen or cut off from the control store loses its id, and exits with that error on its return. Two
// machines that --advertise the same address cannot be told from a restart.
package node
