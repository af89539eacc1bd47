// Package syncset is the protocol of a shard's sync set: rules S1 to S20 and F1 of docs/protocol.md. It is pure: no
// I/O, clock or goroutine.
//
// Invariant: every member of the current config whose disk is intact holds every committed entry.
//
// # A write
//
//  1. Set.Write hands it to package writes, which turns it into an entry (writes.go).
//  2. A busy node holds new entries back for a moment, so that all its shards share one batch (gather.go, tempo.go).
//  3. The primary logs the batch and sends it to the secondaries (primary.go), which append and acknowledge it
//     (accept.go).
//  4. The primary commits once all have it, if the members are spread widely enough (spread.go, third.go). It tells the
//     secondaries (notice.go), and its rounds prove the new position (primary.go, shared.go).
//
// # A failover
//
//  1. Each tick reviews the shards that are awake (review.go). A Node judges the other nodes once for all of them
//     (node.go, patience.go, slow.go, hang.go).
//  2. A primary that finds a member faulty searches for a joiner, catches it up and proposes it (members.go, search.go,
//     recruit.go). Between regions it begins before its patience has ended (ahead.go).
//  3. A secondary that has lost the primary asks the other one, enlists followers and proposes itself (takeover.go,
//     scout.go, enlist.go).
//  4. Either has witnesses save its intent before it sends the swap (intent.go, witness.go, quorum.go).
//  5. If every member has restarted, recovery.go decides who may go on. Once all is calm, steer.go returns to the
//     planned members.
//
// The sections below give the cases of the rules that docs/protocol.md leaves out.
//
// # Batches
//
// The writes of all a primary's shards leave in batches, which share every frame and fsync. A write leaves at once,
// unless the primary is still syncing four earlier writes, or one of these rules keeps batches apart:
//
//   - Over 1,000 writes come in a second, and the batch has fewer than 24: the primary waits. The least time between
//     batches is 2 ms. The wait ends once as many writes are open as at any time in the last round, so callers who each
//     wait for an answer are not held.
//   - The next node is in another region: the primary or a forwarder waits. The least time between batches is a twelfth
//     of that round trip, up to 3 ms.
//   - Writes take over 3 ms beyond their trips: both wait. The least time between batches is a third of the rest, up to
//     3 ms. Or an eighth of the delay, up to 24 ms, which gives the cluster room to catch up.
//   - The round trip to a secondary in the same region is over 0.375 ms, which suggests that packets cost much
//     processor time: the primary waits. The least time between batches is 3 ms.
//
// A client whose only writer sends each write as soon as the last is answered marks them as urgent, and they wait for
// no gap. In the last three cases, the primary's gap is never more than half of what a commit usually takes. A
// secondary releases entries to the tree at most once a millisecond on average. Where packets are costly, a busy
// primary whose other secondary is far also tells of commits only with every third batch or so. That adds about 5 ms to
// the median lag, and nothing to a write.
//
// # S4 Remove
//
// Before any member acts on another's silence, it makes sure that it hears from as far away, or from the control store.
// Otherwise it may be the deaf one.
//
// # S5 Add
//
// The primary first makes its commits wait for the joiner too. It proposes the joiner once that has fsynced everything
// committed and the start entry (S7), and the control store answers. A new primary first asks back all the members that
// have restarted, at once. If writes wait for a joiner that is far behind, the primary sends it the backlog on the bulk
// lane, and the joiner leaves the tree meanwhile.
//
// In a group of ten or more that spans regions, the primary invites a joiner and sends its claim (S18) 250 ms before
// its patience with one silent member ends. It proposes nothing sooner. If the member answers first, the joiner is
// dropped, and the intent ends as in S10.
//
// # S7 Takeover
//
// A member that has lost the primary proposes itself. If it wins, it stops acknowledging the old primary, keeps its
// whole log, and appends a start entry. It answers nothing and proves nothing until that entry commits. It takes no
// write until it has read the recent request ids (W2).
//
//   - In a sync set of several regions, in a large cohort (S18), or on a node that is short of processor time, the same
//     swap adds the followers that the new primary needs. They must have synced its whole log, and the control store
//     must answer. From then until it adopts a later config, the proposer acknowledges only what they have acknowledged
//     to it. It waits for them no longer than a second swap would take, and keeps its choice until one fails as a
//     member would.
//   - A handover is the same step, at the primary's request.
//   - A far secondary also takes over from a region whose links keep stalling, if it can bring a full sync set whose
//     links do not.
//
// # S11 Release
//
// When the layout takes a shard from a node, the node frees its copy only on seeing a proof that is newer than its own
// last acknowledgement. It frees a copy in the same way when a snapshot fits only in that copy's place, if the proof is
// also past its log. In both cases it first marks the copy on disk, so that a rebuild of the control store does not
// rely on it before its next proof. A joiner is proposed only if it has answered a round as new as the newest proof.
//
// # S12 Spread
//
// No two members of a proposed config share a host, and a member that comes to share one is replaced. How many members
// a write needs depends on where the shard has copies.
//
//   - On four hosts or more, it needs members on three, however long it must wait. A dead node counts among those hosts
//     until an operator removes it, and a new one counts once it has its copy. The need begins when four hosts serve at
//     once, and no step of the planner ends it. After 3 s without a third member, two may end rounds, so that reads go
//     on. A new primary does so only if its log ends in no write that is not known to be committed. If its predecessor
//     still runs, it first drops the writes which that one never committed. Otherwise it commits nothing. Once both
//     members have its start entry, both serve the keys that those writes leave alone, at that entry's position.
//   - A primary keeps a silent member for 6 s in that case, if one of them was busy and three hosts are silent. Those may
//     be the larger side of a split, where the member is still waiting for it.
//   - On three hosts, two members commit once the third has proved to be unreachable, without a copy or out of room.
//   - In several regions, the members must be in two, and nobody proposes to drop the last far one. Only an operator
//     lifts that. One secondary is beside the primary, and the other is in the nearest other region. A failed far
//     member is replaced by a follower outside the primary's region. If none answers, the shard waits, and cascade
//     status says so.
//
// The layout names each node's host. A node without --host registers its kernel's boot id, and the planner gives one
// host to all nodes with the same id. They keep it through a reboot, and part only once both kernels have answered.
//
// # S16 Turn
//
// A role is a turn, which lasts only while the shard makes progress. A primary offers the shard to its secondaries if
// for 2.5 s it has committed nothing that waits, ended no round or been unable to replace a faulty member. It does the
// same if it needs a third host and reaches none, even when no write waits. A secondary takes it by S7, once it has
// heard the control store and enough nodes for a commit for a second.
//
//   - Each term that commits nothing doubles the next turn. While the disk of every other node with a copy hangs, a
//     turn lasts 6 s. It also goes on while a joiner that writes wait for gets through its backlog.
//   - A secondary also takes the shard if writes that it forwards have had no answer for 3.5 s, while the primary has
//     logged nobody's. A flooded primary logs many.
//   - In a recovery (S9), a member that has let its turn pass counts as silent. If its log is the higher one, another
//     goes ahead of it only with a whole disk.
//
// # S17 Cohort
//
// Shards with the same members and the same planned members form a cohort. Where the rules leave a choice, a cohort
// makes it once.
//
//   - In a recovery, a shard on which two logs are equal goes to the member that is ahead in more of its cohort's
//     shards.
//   - A cohort's shards hold out for the same recruit.
//   - A splinter is any cohort but the largest of those with its plan. A sound one moves toward that largest by S5 and
//     S7, unless it has its planned members and has needed no repair for a minute. One that keeps being split off waits
//     twice as long each time.
//
// # Without restores
//
// --no-snapshot-restores is an operator's word that no disk or memory ever goes back.
//
//   - A verified disk is whole (S9), and no machine counts as away (S19).
//   - A swap waits at most 2 s for nodes to vouch for a restarted store (S10). Its intent needs only the proposer and
//     one other witness, who may be excused.
//   - A rebuild of the store can do without one silent node, whichever it is.
//
// # S9 Recovery
//
// If no member survived, a restarted one may propose a config in which its new boot replaces its old one. All of these
// must hold.
//
//  1. Its log is the highest among the members that answer. If a higher one has had its turn, it first fetches the rest
//     of that log. It contains the watermark (S13), and every committed entry that anyone reports.
//  2. It, or a member that answers, has a verified disk that held all of those when it started.
//  3. Every member has answered. A proposer whose own disk is whole is excused, and waits only 2 s for the others.
//  4. If its disk is not proved whole, it has also given the followers 2 s, unless those that have answered overlap any
//     half of them. A follower counts only if its folder is intact, its copy is not empty, and it is on another host
//     than the verified disk.
//
// A disk is proved whole if the node's note in shared memory shows that the machine has run on since the listed boot.
// So it is if that boot stopped in order, and the control store has not restarted since.
//
// If the conditions cannot be met, the shard waits for cascade recover. That always starts a new generation, so that no
// new write takes the position of a lost one. A new primary that is shown an earlier commit which it lacks resigns, and
// its disk is no longer verified.
//
// While the control store elects its leader, a node whose saved seats list it dials the group and reads its request
// ids. It then needs one trip to the store and one to the other nodes before its swap.
//
// # S13 Watermark
//
// Four times a second, a primary polls half of the followers among its witnesses, to learn that they have synced its
// commits. If too many lack what it committed half a second ago, or if it has no followers, it writes its commit
// position to the control store. That is the watermark. A member that has lost both others sends no swap once a witness
// has shown it a commit that it lacks.
//
// # S18 Questions
//
// A node asks three kinds of question of the others. An inquiry asks what a copy holds (S9). A canvass asks a witness
// what it knows of a config, and a claim also has it save an intent (S10). A question travels with a ping, and is
// repeated only once that ping has come back. All of a node's shards repeat theirs in the same frames, at most four
// times a second. A frame has a cohort's question or answer only once, and a step judges each shard's answers once. One
// shard asks the other secondary for all whether it has lost the primary. A member pings each witness every 10 s, and
// so does the follower that it would recruit first, so that a failover waits for no handshake. In a group of ten or
// more that spans regions, the better successor sends its claim 150 ms before its patience ends.
//
// A cohort (S17) is large if its plan has over 256 shards. It asks less still.
//
//   - At most 2,048 of its shards recover at a time.
//   - A secondary that has not saved its own intent waits a second longer before it asks the followers. Its disk may
//     hang, and the other secondary then takes over.
//   - A restarted member puts off asking the followers while another member goes first, or is away and must be waited
//     for. Once it has asked, it waits for every follower, or for 2 s.
//
// # S19 Absence
//
// A machine was away if /dev/vmclock0 says that it was loaded from a saved state, if it was suspended for 2 s, or if
// its wall clock or another node's clock has gained 2 s on its own. A pause of the process alone does not count.
//
// A proof from after the absence ends all doubt. Until then its disk is not whole, and these hold.
//
//   - A member sends no swap, and as a primary logs and proves nothing, until its log has all of another member's that
//     has run on, or all of every member's.
//   - A member or joiner acknowledges nothing until it has confirmed that its config is the last. The store can say so,
//     if it has not restarted since this run vouched. So can the witnesses that a swap would have to hear (S10).
//   - It draws a new boot if a restarted member with a higher log has waited 7 s for it, or 1 s if every other member
//     has restarted. So it does if the store is rebuilt.
//
// # S10 Witness
//
// Each config is stored with the list of its witnesses. Below, half of them is rounded down, and is at least two.
//
// Excusing. The planner excuses a node that has been silent for a minute, or for --replace-after if that is shorter,
// while its shards take writes on three other members. It takes that back when the node answers. A primary then stores
// its sync set again with the new list, as after any change of the shard's nodes. Three witnesses always stay.
//
// Before a swap, its intent is saved by most of the members, or by half of the witnesses. The latter must also be half
// of the shard's nodes, the excused ones included. An intent names the proposer, its joiners, the members that it may
// drop and the next witnesses. If it brings in a node that is no witness, the swap also waits up to 1 s for the
// followers. In a group of ten or more, every joiner does so, for more followers than a recovery can do without. An
// intent that has led to no swap is withdrawn, or is ended after 10 s by a swap that changes nothing.
//
// After a swap that drops a member, waiting writes commit only with an entry of the new epoch. So each member's disk
// shows that epoch before a write rests on it.
//
// When the store restarts, each node checks that it has every epoch and layout that the node has seen, and then vouches
// for it. A vouch names the node's present run, and those whose disk its note proves whole. It names none while the
// store may have forgotten a swap of that node which added a joiner. A swap goes ahead once all the runs that the
// config lists have vouched. Failing that, it needs all of these.
//
//  1. Half of the members answer, and so many witnesses that they overlap any half. An emptied or damaged copy counts
//     once it has had a proof.
//  2. Every node that an intent names answers. One silent proposer is passed over after 2 s: a member that it would
//     have kept takes over, and skips an epoch.
//  3. The silent nodes, with those that were rebooted or away and have had no proof since, are too few to have
//     witnessed a swap. It is also enough if the silent and emptied ones are fewer than half of the witnesses less
//     three. A node that an operator has removed is not waited for.
//  4. While a member or a joiner is silent or may have gone back, the counts of witnesses hold for each proposed config
//     too. If its witnesses are unknown, any node of the cluster may be one.
//  5. If the primary may have gone back, the proposer has fetched the rest of any longer log.
//
// # S14 Renewal
//
// A restore asks each primary for a higher generation. The primary takes no more writes, waits until its whole log has
// committed, and swaps. The generation starts at a point that is derived from the end of that log, which every member
// has. So any of them can start it by S7 or S9, and nothing is lost. Renewed generations are multiples of 8, which
// cascade recover skips.
package syncset
