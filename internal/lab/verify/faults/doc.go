// Package faults breaks a cluster on this machine while a workload runs.
//
// It stays within the fault model: a fault begins only when every shard has three
// live members, and leaves every confirmed write on some disk. It asks nodes for
// their status to aim, to wait and to follow epochs, never to judge an answer.
//
// catalog.go lists the scenarios. Package check judges every run, and the lists below say what a scenario does and
// what it requires beyond that.
//
// The scenario random shuffles the single faults, and aims most of them at members. Each begins once every shard has
// three live members again. A kill, pause or cut lasts until a write has succeeded, or for 10 s more, and then until
// each client that only writes has got through or failed its check. Write gaps go unjudged only while kill-all has
// nothing running, and while control-outage has no majority.
//
// Faults of the network, the disk and the clock come from a local file, which a node reads only if it was started with
// --faults. Nothing on the network can switch them on. Killing a process does not lose the page cache, so only a real
// loss of power tests that fsync is called.
//
// # Failovers
//
//   - unconfirmed-both, -one, -neither: One-way cuts leave a write on that many secondaries, unconfirmed. The primary
//     is killed. The write is on every copy or none, and stays so when the old primary returns.
//   - stalled-interior: A follower with others beneath it is frozen for 10 s. Those refuse no read and lag at most 1 s.
//     Only its children move. None needs a snapshot, or over 1.2 times a healthy follower's bytes.
//   - slow-secondary: A secondary's fsyncs take 200 ms more. It is out within 3 s, there are three members within 2 s
//     more, and writes no longer wait for it.
//   - paused-primary, cut-off-primary: A primary gets reads and a write over 5 s after its replacement. It shows
//     nothing stale, and confirms nothing by itself.
//   - stopped-clock: A follower, a secondary and a primary are each frozen with their clock for over 5 s, and wake cut
//     off. None gives a stale answer, at any age or to any client.
//   - forwarder: The follower that takes clients' writes to the primaries is cut from one of those, misses a failover,
//     is killed with answers outstanding, and is frozen with its clock. Writes resume within 10 s, for a caller that
//     waits only 1 s for each.
//   - muted-primary: A primary hears everyone, and only clients and the control store hear it. Writes resume within 10
//     s, while the cut lasts.
//   - lone-survivor: Two members are destroyed. The third is killed and restarted. Nothing is lost, and writes resume
//     within 10 s.
//   - lone-recover: The same, but the third loses its note, as in a loss of power. Then cascade recover with both
//     flags. The member says what it waits for. Nothing is lost, and writes resume within 10 s of the command.
//   - silent-regions: All regions but a primary's are frozen. That one is then destroyed, and the others wake. Nothing
//     is confirmed meanwhile, and the primary says why. Writes resume within 10 s, with no operator.
//   - one-region: The same freeze, and then cascade one-region allow. Writes resume only after the command.
//   - third-disk: A member is killed while every follower's fsyncs take 200 ms more. The first write afterwards has
//     three members.
//   - hung-disks, hung-failover: Two members' disks hang, or a secondary's does just before the primary is killed.
//     Writes resume within 10 s, while the disks hang.
//   - stale-members, two-disk-rollback: The followers are cut off, a write is confirmed, and all three members are
//     killed. Two return first, with old or empty folders. In the second, their old files are in place, and their notes
//     are gone. For 4 s they confirm no write and answer no read. When the third returns, writes resume and every copy
//     has that write.
//   - wrong-clock: A primary's wall clock is a year ahead, and then a year behind. Keys with 30 days to live keep them,
//     whether set before or meanwhile. A counter starts afresh just after its deadline. status names the node.
//   - collections: Six sessions add to, trim, pop and read one sorted set, and count in a hash, during one of the
//     single faults. A replay by position gives every answer.
//   - reused-id: Two different writes are sent under one request id, before and after the primary is killed. The first
//     keeps its outcome, and the second is refused.
//
// # Changes of the cluster
//
// Each change must end within a minute, with every surplus copy freed. At the default rate a minute copies 480 MiB on
// busy machines, so a long run or one beside a large load will come to miss that. Where no request may fail, extra Go
// and Redis clients write and read every shard, and never retry by themselves.
//
//   - grow: The cluster doubles. Its groups then merge and split, by a change of the number of followers. No request
//     may fail.
//   - interrupted-move: The same, while the control store with its planner and a member of a moving shard are killed.
//   - faulty-move: The same, with one of the single faults, or control-loss, aimed at a moving shard.
//   - drain: A node or its region is drained, and undrained. No request may fail.
//   - remove: Nodes are removed and stopped, one by one. No request may fail.
//   - replace: A node stays dead until a new one has taken its place, and then returns.
//   - homes: Two groups get three homes, and one home is pointed at another region. That region is then destroyed, and
//     no tag may change. No request may fail until that loss.
//   - rolling-restart: Every node gets SIGTERM and is started again. The Redis clients use another node meanwhile. No
//     request may fail.
//
// # Gateways
//
// These add a gateway in each region, of which the last has --max-age 0. Their Redis clients send no setting and carry
// no position, and some move between gateways by reconnecting or by token. Further Go clients know only the gateways.
//
//   - gateway-followers: Followers are killed, frozen, stopped and drained. No plain INCR or GET fails, none counts
//     twice, and no connection closes.
//   - gateway-members: Members are killed, frozen, stopped and cut off. The same, but that a command may run out of
//     time.
//   - gateway-faults: A gateway is killed while its region's followers are cut off, is stopped, and is frozen with and
//     without its clock. Then every process is killed. A stop answers every write that it has run. A write that was
//     given up at a frozen gateway never lands.
//   - numbered-database: One of the single faults strikes the shard of a numbered database, while clients of nodes and
//     gateways write to it. Each transaction counts once, and no read shows half of one. No other database shows its
//     keys. A field is shown until its deadline, and never after.
//   - client-caches: A client of each node and gateway caches keys, while a region's followers are cut off, and during
//     one of the single faults. No cached value is outdated for over 5 s, every cache catches up, and no read goes
//     back.
//   - busy-caches: RESP3 clients of each node and gateway cache a key just before FLUSHDB in a pipeline, before a
//     command that blocks, and in or after a MULTI with CLIENT CACHING. Then a cached key expires while only two nodes
//     run. Each client is told or disconnected within 5 s.
//   - pipelined-reads: A writer raises an item and then its pointer. Pipelines at each node and gateway read the
//     pointer by GET, MGET, a script or KEYS, and then the item, while nodes stall and during one of the single faults.
//     The item is never behind. A token that is asked for just before a SELECT covers the write before it.
//   - stock-clients: A gateway is frozen for a client's short timeout, killed within a WATCH, and stopped within a
//     pipeline. A follower's writes are held for such a timeout, and one is drained between two writes of a key. With
//     --secure, two gateways listen on every address for a moment, and a pool uses both. No write that timed out undoes
//     a later one, the two writes keep their order, the transaction undoes nothing, and the whole pipeline is answered.
//     Redis clients read what Go clients have written, and the pool reads its own writes.
//
// # The operator's commands
//
//   - control-folder: A control member returns with an empty folder, an old copy or its old files, during a failover.
//     Writes resume within 10 s, and it votes again.
//   - control-replace: A control member is replaced, or removed and added, during a failover. The others restart in
//     turn. It requires the same.
//   - control-rollback: The whole store goes back in place, past an eviction. For 6 s only the evicted member and one
//     follower reach it. Writes go on, a node asks for cascade recover, and that succeeds.
//   - failover-rollback, lagging-rollback: Two members go on with one follower. The store then goes back in place, and
//     those three are cut off or stopped. In the second, one control member has only fallen behind. The other nodes
//     take no write. After cascade recover, their write is on every copy.
//   - layout-rollback: The store goes back in place, past the drain of a follower. A node asks for cascade recover, and
//     the drain is kept.
//   - disk-rollback: The members write for 2 s without their followers, and are killed. One returns first, with its old
//     files in place. For 4 s it confirms no write and answers no read. When the others return, nothing is lost.
//   - control-loss: Every control member is emptied. The nodes run on or all restart, or a primary restarts, is wiped
//     or stays dead. cascade recover needs no --accept-loss. Write gaps count from its end, unless the nodes ran on.
//   - second-cluster: The store of a cluster that began with three nodes is emptied, and so are three followers. The
//     other nodes may be cut off from the store. No second cluster is founded, and cascade recover needs no
//     --accept-loss.
//   - control-cut: Nothing gets through to a control member's peer port for 8 s. Another member and a primary are
//     killed 3 s after that ends. Writes resume within 10 s.
//   - wrong-region: A member starts in a region that the cluster lacks. The operator then adds it. The node is refused
//     at first, and admitted afterwards.
//   - members-loss: A sync set's disks stall until its followers have every confirmed write, and are then destroyed.
//     The shard waits for --accept-loss, and then has a new generation.
//   - backup: Backups and exports run during a single fault, and every second one is killed. One is restored into a
//     smaller cluster, while a node and the command are killed. Each finishes, if need be with --resume. The restored
//     rows and expiry times are the backup's.
//   - restored: A backup is restored as above. The new cluster then gets a recorder of its own, while its nodes
//     restart, are wiped or go back. That record passes every check, and the restored rows are unchanged. A restored
//     version serves one conditional write. A second restore is refused.
//   - own-etcd: The store is rebuilt in the etcd program on PATH, with cascade control --etcd as its planner. Single
//     faults, drains and control-loss follow, and hit that etcd too. The planner needs no restart.
//   - all-disks-full: Writes fill every disk. What is left is then taken away, a primary restarts, and the keys are
//     deleted. No node ends. Writes are refused and status says why, every node answers at age 0, and the deletes alone
//     bring writes back within a minute.
//   - sorted-import: 96 MiB are imported in key order into a second, quiet cluster with little memory. The import ends
//     within a minute, and an export has every row.
//   - import: Imports with repeated keys, binary values, expiry times and a bad line run during a single fault. Some
//     are interrupted or killed, and go on with --from-line. Each waits the fault out. Every line that it reports is
//     stored, none after the bad one is, and the last line for a key wins.
package faults
