// Package sim runs the production protocol of many nodes under one seeded event
// loop, with a simulated network, disks, clocks, control store and clients. It
// checks every promise after every step. One seed always gives the same run.
//
// # Random runs
//
// Each lane, node, disk and client has its own random stream, so a change to the protocol's messages leaves a seed's
// faults and writes as they were.
//
//	go test ./internal/lab/sim                                             # the stories and 60 fixed seeds
//	go test ./internal/lab/sim -run TestRandom -sim.for 5m -v              # new seeds, on all cores
//	go test ./internal/lab/sim -run TestRandom -sim.seed 608 -sim.trace    # replay one, with every message
//
// In a quarter of the random runs, half of the nodes speak only the oldest wire version.
//
// A failure prints the command that replays it. A seed means the same run only at the same commit.
//
// A random run draws a layout, a workload and a few kinds of fault. It injects those for 15 simulated seconds, ends
// them, and requires a recovery. About half the runs then get one more fault that never ends, of a node, a link or a
// region that goes deaf.
//
// The other random tests take the same flags. TestReshaping adds the production planner, layouts that arrive late, and
// an operator who drains, removes and restores nodes and changes the number of followers. In a quarter of its runs the
// planner gets false reports. Afterwards every order must be carried out, and every surplus copy freed.
//
// TestPlacing draws zones and uneven hosts. Whole zones lose power while the planner moves seats and ranks, and
// afterwards no seat may be on a contended host without need.
//
// TestForgetting adds a control store that restarts, forgets swaps or is emptied, often just after a swap. It runs the
// production rule S10 and the production judgement of cascade recover, while the other faults go on. The calls to the
// store around those are a model.
//
// TestRemaking empties the store, layout and all, while the operator of TestReshaping gives orders. Each rebuild starts
// from the layouts of a few nodes, and after a power cut those return one by one. TestRemakingFromAStaleLayout keeps
// the oldest layout throughout.
//
// TestRollingBack takes members' disks or the control store back in place, and keeps away the nodes that have seen past
// that moment. TestReviving brings back a swap whose rival has taken effect (S20). TestRollingAroundStops restores a
// disk that was saved around orderly stops. TestResuming takes members back with their memory (S19).
// TestRandomSnapshots lets restores, resumes, rebuilds and unheard takeovers follow each other in one cluster.
// TestPassingProposersOver cuts a proposer off as it wins, and TestRandomStandstills leaves two hosts with an inherited
// write.
//
// TestRandomWithoutRestores turns --no-snapshot-restores on at a drawn time in several of these, and
// TestRandomBlackoutsWithoutRestores then allows no operator after a loss of all power. TestRandomExcuses excuses any
// nodes at random, and TestRandomSnapshotsBesideExcusedNodes restores the rest beside silent ones.
//
// TestRandomLayoutsAroundARollback changes the holders differently on each side of a cut, and then takes the store back
// past a takeover.
//
// TestRandomTakeoversOfRestingShards moves single resting shards to a secondary, while short losses keep the news from
// their primary. It has no readers, who would wake them.
//
// TestRandomOnTwoHosts starts its faults with only two usable hosts of four.
//
// TestLargeCohorts plays several of these with two shards counting as a large cohort (S18). TestGivingUp plays them
// while nodes keep offering to give up their copies (S11).
//
// TestRenewing adds restores that keep asking for new generations (S14). Each must start from the last committed entry,
// at one point on every node.
//
// TestGarbledMessagesPanicNoNode puts wrong copies of real messages into frames. It checks no promise, and fails if a
// node panics.
//
// These are the faults.
//
//   - Network: delay, loss, duplicates, reordering, resets; cuts and stalls, one way or both, of a link or of one lane;
//     lanes that heal one by one.
//   - Process: kill, power loss, pause, planned stop; starvation of one node or of all.
//   - Disk: unsynced records lost, late flushes, trimming, slow or failing fsync; a wiped, old, truncated or garbled
//     folder.
//   - Clocks: any origin, the largest drift allowed, clocks that stop while their node is frozen, wall clocks that jump
//     by up to a year.
//   - Control store: outages, swaps that land late, lost replies.
//   - Writes: rows that are not in memory, and workers that take up to 0.3 s.
//   - Snapshots: slow, failing, or cut short by the donor's death.
//
// These are the checks.
//
//   - Each step: every intact member holds every committed entry on its disk (P1). No node acts in an epoch below one
//     that it has seen (S3).
//   - Each commit: there is one history, and only an epoch's primary adds to it (P2, P5). Effects match a model, and no
//     write uses a key that is due (W1). While at most one clock is wrong, no life is cut short (W3). No request
//     commits twice, or ahead of its series (W2). The members are in two regions, and three disks have the entry if a
//     third host has been fit for 5 s. On four hosts or more, no write is confirmed on two (S12).
//   - Each proof and read: it is true in real time, and respects the session (P3, P4).
//   - Each page of a change feed: it goes on from the last page with no gap or repeat, from whichever copy, and is
//     committed (P2).
//   - Each swap: its sender may propose it (S1, S7), its members share no host (S12), and it repeats no epoch that has
//     taken effect (S10). A shard has at most 40 configs in a second.
//   - A takeover that adds members: its sender has one of the causes that S7 names, or had within 2.5 s. Until the
//     store has a later config, their disks hold all that it has acknowledged.
//   - After the faults: writes resume within 10 s. Three members return, every copy is fresh, nothing changes for 7 s,
//     and all copies are identical.
//   - Under a lasting fault: writes never stop for 10 s. If the fault leaves one region, an operator allows that. Other
//     nodes keep serving.
//
// Work takes no time, except in the tests of finite processors. There the nodes of a host take turns on one, and pay
// for frames, messages, entries, fsyncs and timers, and for the reviews of shards and the looks at witnesses that a
// message sets off. TestSlice prints a timeline of 63 nodes under 4,200 writes a second, with the commonest messages.
// The same checks run, but a step that ran no timers checks only the copies that it changed.
//
//	go test ./internal/lab/sim -run 'TestSlice$' -v -slice.fault blackout -slice.shards 86 -sim.seed 1
//
// TestTimeline takes the same flags, adds stalls, lost packets and dials with their handshakes, and prints when each
// step of one failover ends. With -slice.cores 0.15, the members have little time for that.
//
// # The commands of stories
//
//   - cluster nodes= regions= shards= fanout= keep= hosts= zones= level= receipt-bytes=. The first line. level is a
//     lower feature level, which raise-level NODES ends. A quarter of the random runs raise it too. keep is the entries
//     that trimming leaves, and hosts the machines in each region. @f1 names the nodes on f1's machine, and z0 those of
//     a zone.
//   - put, create, incr, lend, lease, extend, bulk, delete, retry, answer. One attempt at a write, on the primary or a
//     given node. lend expires in 1 s and lease in an hour, which extend gives an existing key; bulk is 1 MiB.
//   - get NODE KEY [AGE] [latest] [redis], log NODE, version NODE KEY, load EVERY [BYTES]. A read, a log's puts, a
//     row's version, steady writes.
//   - kill, crash, start, restart, pause, freeze, resume, leave, starve NODES TIME, contend NODES FACTOR. Processes.
//     contend sets how many times as long as they run their kernel says that they wait, which matters once planner has
//     started the production planner. crash is a power loss, which after keep-notes spares the note of S9, and freeze
//     is a pause that stops the clock too.
//   - wipe, backup, rollback, rollback-note, rollback-layout, rewind, was-away, truncate, garble, forge, fail-disk,
//     fill-disk, exhaust-disk, free-disk, give-up, slow-reads, backlog, flush, outgrow-log, fsync NODES TIME [exactly].
//     Disks. An fsync takes from half of that time to one and a half times it.
//   - cut, heal; one way: mute, hold, hold-live, narrow FROM TO [redials], delay, lose FROM TO PERCENT, drop FROM TO
//     KIND[@SHARD]…; uplink NODES MB/S [all], inlet NODES MB/S; try-lanes. Links. Only after try-lanes do nodes test
//     their live lanes for status. isolate also cuts off the store, and mend heals everything. thaw TIME heals each
//     lane at a random moment within that time. An uplink carries the frames to other regions, or all. An inlet is one
//     link for all that those nodes get from other regions.
//   - store down|parks|loses-replies|up, restart-store [EPOCH], rewind-store EPOCH, revive-swap, reset-store,
//     lose-store, promote, remove NODES, holders GROUP NODES, drain NODE SUCCESSOR, cut-store, mute-store, rescue,
//     renew, allow-one-region, restores never|possible, excuse [NODES], rehost NODE BESIDE, rename-host NODE NAME. The
//     control store, and the operator.
//   - advance TIME, settle. Time passes. settle ends all faults and requires a recovery.
//   - expect, within TIME, during TIME. Claims such as primary=b, f2.parent!=f1, moved=f4,f5 or gap<2s.
//
// The full lists are in story_commands.go, story_clients.go and story_facts.go.
package sim
