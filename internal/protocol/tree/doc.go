// Package tree carries committed entries and proofs from a sync set to its
// followers: rules T1 to T5 and T8 of docs/protocol.md. It is pure: no I/O, clock or
// goroutine.
//
// The sections below give the cases of the rules that the manual leaves out.
//
// # T1 Shape
//
// The stream enters a region once, at its head, from the secondary that gets it there soonest. Within a region, the
// followers form a heap by rank. With zones, the first of each zone do so, and the rest of a zone form a heap under
// their first.
//
//   - In a region of more than twice the fanout, the head's children attach to any secondary in their zone instead,
//     unless the fanout is below 8.
//   - A head that is fed by several far nodes, as with homes, merges their streams. Their entries wait up to 8 ms for
//     its next frame.
//
// # T2 Attach
//
// A child attaches with its committed position and hash, and gets the entries from the next one on. It drops
// duplicates, and never applies across a gap. A different hash stops the copy's reads, raises an alarm and rebuilds the
// copy. The parent first checks its own chain at that entry, and is rebuilt instead if that is broken.
//
// # T3 Repair
//
// A follower leaves a parent that is gone, or that another source has stayed ahead of for a second. Its possible
// parents all rank above it, and end with the sync set. A node decides once for all its copies that have the same
// possible parents.
//
//   - It stays while the parent is catching it up, or is as stale as the others. A queue in front of the other source
//     lengthens each of these waits.
//   - Each lower rank waits longer before it leaves its region, and only a region's first ranks probe the members
//     often.
//   - It goes back to a better parent once that has been sound for 5 s, or has had to make up for the present one for a
//     second.
//
// # T5 Catch-up
//
// A child that is behind is fed from the log, on a separate lane, under one budget for each parent. A snapshot, which
// is a whole copy of the shard's rows, is sent only when no candidate's log reaches back far enough.
//
//   - An empty copy also takes one where the log is over twice the size of the shard's files, plus 8 MiB.
//   - A copy with data takes none until a member has said that its own log is too short. After a restart the members
//     may only be late. It does without that word only if it cannot reach them, while another source has fresh proofs.
//   - A follower that is back from an absence makes no primary throttle writes, as long as it applies the log at twice
//     the rate of the writes.
//   - A snapshot comes from the same region where possible. If no parent can go on from it, the next one comes from a
//     possible parent.
//   - A new copy that the planner has ordered takes a snapshot from a follower of its region, which feeds it until it
//     can join its tree.
//   - A follower drops one shard's feed for half a second, and then catches up, if that shard floods it. That is when
//     its proofs come 250 ms late, while the shard brings most of its feed and over a MiB in half a second.
//
// # T8 Standby
//
// A follower has a second source, its standby. That is its best other possible parent, on another machine where there
// is one. For most followers it is their region's second rank, and for the first two ranks it is a member. The standby
// sends configs, and its positions every 25 ms. Of many busy shards it takes 16 at a time in turn, and all every 200
// ms. If the parent is 25 ms behind those, the follower takes entries and proofs from both, until the parent is on time
// or is left.
//
//   - A backlog of over a second comes from the parent alone, unless it is only a few entries since a change of the
//     sync set.
//   - The planner keeps a region's first two ranks and the members on different machines where it can.
package tree
