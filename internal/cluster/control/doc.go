// Package control is the control store: an etcd that holds each shard's config
// and the layout, the planner that fills it, and the client that nodes use.
// Nothing here is on the data path.
//
// # A swap
//
//  1. A node calls Client.SwapConfigs, which puts many shards' compare-and-swaps in one transaction (configs.go). Each
//     stores its config as tentative (tentative.go), together with its witnesses (witnesses.go).
//  2. The client's pool sends the transaction to the nearest member that answers, and to others if that one is silent
//     (pool.go, endpoint.go, nearest.go).
//  3. The member takes it only once most members have shown that the store has not gone back unnoticed (rollcall.go).
//     If the store has restarted, the swap waits until enough nodes have vouched for it (restart.go, waivers.go).
//  4. etcd commits it, and the member notes the checksums that etcd's database lacks (ledger.go, tally.go).
//
// # A layout
//
// The planner runs on the member that leads (planner.go, leadership.go). It waits until an operator has founded the
// cluster (founding.go), asks the nodes how they are, has package placement take a step, and stores the result
// (steward.go, patches.go). It also raises the feature level (levels.go). Nodes watch the layout (watch.go,
// layouts.go). schema.go has the keys.
//
// # A member's start
//
// A member checks its folder before etcd does (server.go, disk.go, database.go, raftlog.go). Without data it waits in a
// lobby, and founds a store or joins one (lobby.go, unborn.go, join.go). With data it checks in with the others before
// it votes (checkin.go, debts.go), on connections that etcd then goes on using (peerport.go). If all have restarted, the
// member with the highest log stands for election at once (firstelection.go, replay.go). A store that has lost
// data is filled again from the nodes (rebuild.go).
//
// # A restart of the store
//
// The store restarts when it may have forgotten something: a control member starts from its folder while the others
// have no majority without it, or a member's clock has lost time. So every start of a lone member counts, and so does a
// loss of all power. A rolling restart of three or five members does not. For an outside etcd, the nodes record every
// member's restart.
//
// A member that has lost its database, or entries of its log which that has applied, sets its data aside. Any other
// that starts from its folder checks in with the others before it votes. Each either commits an entry without it, or
// promises to record a restart before it lets a swap through. The member votes after one commit, or once a majority has
// promised. It records a restart itself unless a majority of the voters has committed. A rebooted node fails /readyz
// for up to 5 s while a control member has yet to check in, so that the next reboot does not come before that.
//
// A member that votes without a commit also draws a debt. Every member learns a sender's debts before it takes its Raft
// messages, so each must be able to call the others' peer ports. From feature level 5, a member takes no swap until the
// store has recorded a restart for each debt that it knows. A promise takes on the caller's debt, so members that start
// together record one restart between them.
//
// # S20 Tentative config
//
// From feature level 5, a swap stores its config as tentative, together with the one that it replaces. The first entry
// of each epoch is an empty one that holds a digest of the config. The primary settles the config a second after that
// entry has committed.
//
// A store that has restarted hides each tentative config. It answers with the replaced one, so S10 treats the swap as
// forgotten. A node that has seen the later epoch does not vouch meanwhile, and accuses the store only if it knows of
// another config for that epoch. A node reveals a hidden config if it has led in it, or if its log or its saved seats
// show the first entry as committed. Failing that, the config is revealed once the members of both configs, the nodes
// that intents name and the replaced config's witnesses have all found no rival. A large group may do without as many
// silent and emptied witnesses as in S10.
//
// With --no-snapshot-restores, no config is tentative, and any node reveals a hidden one. A control member answers no
// swap, and no read of a config, while it knows a debt that the store has not paid.
//
// # When a member has trouble
//
//   - A control member is cut off: it is of use again within seconds of the cut's end. Outside Linux, and in an outside
//     etcd 3.7, that can take as long again as the cut.
//   - A control member's disk hangs: the nodes leave it within two seconds of the store's next write, or five in an
//     outside etcd. An embedded member logs that it has fallen behind.
//   - The control leader's disk or processor is slow: another member takes the lead within a few seconds, but each does
//     so only once in ten minutes. An etcd from outside keeps its leader.
//   - A control member's database is damaged: it withholds the damaged keys, and exits with an error that says so.
//     Start it with an empty folder.
//   - A control member's keys differ from the others': it serves no node, and joins afresh if most members agree with
//     each other. If they do not, cascade status says so. Start the members that are down, or rebuild the store.
//   - Every control member's disk is slow: a failover waits for it, and can pass 10 s.
//   - Most control members restart at new addresses: give each the new --members, and they keep their data. One that
//     stayed learns the new addresses from them. Host names in --control follow them. If the nodes have addresses
//     there, first restart a follower of each group with the new ones. The sync sets learn them from it, and you can
//     then restart the other nodes one at a time. A member that moves alone must be replaced, and its log has the
//     command.
//   - The control store is down: healthy shards carry on. A shard that loses a member waits for it.
//   - A minority of the control members lose their disks, or get old copies: start them as before. They catch up one at
//     a time, and then vote. One that falls silent meanwhile loses its turn after 10 s.
//   - The only control member, or a majority, loses its disk: no sync set can change until the store is rebuilt.
//     Healthy shards carry on, and nodes restart.
//   - A control member's disk is full: it stops taking part within 1,000 changes, and returns by itself once 78 MiB are
//     free. On Linux it holds 16 MiB for its database, and warns when it cannot.
//
// A member whose folder is empty, copied or restored never uses its old vote. It joins as a new member, which needs a
// quorum of the others, and a copy's data is moved to member.untrusted. A member that lists only itself cannot rejoin
// after losing its disk, and exits once the others call it. One that was replaced helps to found no other store until
// its folder is emptied. In several regions, the lead goes to a member near the primaries and, where possible, outside
// their region.
//
// # A store that has gone back
//
// A disk that is rolled back in place, as a volume snapshot does, looks intact. So a member that starts waits until
// most others answer, and logs the addresses that are silent. Unless they ran on without it, each node then compares
// the store with the sync sets and the layout that it has seen. One that has seen more marks the store, which must then
// be rebuilt. A sync set changes only once every node that would know of a forgotten change has answered. Start them,
// or cascade remove followers that are gone for good. If neither can be done, cascade recover says how to go on without
// them. A single member that was rolled back exits at its leader's first heartbeat, and catches up at its next start.
// If a majority was rolled back and the rest were not, each member whose history differs from its leader's sets its
// data aside and joins afresh. If that leaves no quorum, their logs say so, and the store must be rebuilt.
//
// A member asks the others before it serves a swap, so the members must reach each other's --listen addresses. They
// ignore HTTPS_PROXY.
//
// A member that is resumed from a snapshot of its memory has lost time. So a member whose clock falls a second further
// behind a node's, or behind its own wall clock, counts as restarted too.
//
// An etcd from outside does not announce its restarts, so the nodes record them. They read process_start_time_seconds
// and the date from /metrics on each member's client port, and most members must answer that before a swap. Give
// --control every member's own address, and not a load balancer's. If a member serves no metrics there, each new
// connection to it counts as a restart.
//
// # A cluster that was founded by mistake
//
// An emptied store places no shard until you run cascade recover, which brings its cluster back, or cascade control
// found, which makes a new one. The leading member's log says so.
//
// If you found a cluster by mistake, the nodes that still have their data keep it from replacing theirs.
//
//   - If a node with data is running and reaches the store, found refuses, and no shard is placed. Run cascade recover.
//   - If all such nodes are stopped or out of reach, a second, empty cluster starts. When two of them, on different
//     hosts, reach the store, the second cluster's nodes exit with an error, if one of those has the name and address
//     that it had before. Move the second cluster's folders aside, since they hold any writes that it took. Then
//     rebuild the store.
//
// If you want the new cluster instead, stop the old nodes and run cascade control abandon --control ADDRS, before or
// after they appear. Nodes that were drained or removed hold no data, and halt nothing. Nothing halts a cluster that
// cascade recover has brought back.
//
// # An outside etcd
//
// A full etcd blocks every failover. So once half of its quota is in use, the planner compacts it. If it fills all the
// same, the planner defragments the members and clears the alarm. It does neither while the history has a key outside
// /cascade/v1/, even a deleted one, and logs a warning. So an etcd that you share with other programs needs its own
// --auto-compaction-retention. A large layout is stored whole now and then, with patches in between. With 3,000 nodes,
// 16,384 shards and long names it takes 0.2 MB, or 1.5 MB with no followers, so set --max-request-bytes to match. The
// embedded store needs none of this.
package control
