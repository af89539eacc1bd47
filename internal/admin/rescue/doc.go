// Package rescue is the operator's way out when a shard has no intact member
// (S9): it finds the most advanced copy, says what may be lost, and promotes it.
//
// # A lost control store
//
// Start the control store, with its shape flags, and every node that you can. Then run cascade recover --control ADDRS.
// The store gets the nodes' cluster id and layout, and epochs go on from at least a million above any that was seen. A
// node that starts later, with a newer layout, gives the store that one. Each shard is then judged alone:
//
//   - Its members all run and have not restarted. It needs nothing, and takes writes throughout, and its followers need
//     not answer.
//   - Its members all answer with their disks, and one has not restarted. It needs nothing, unless a later case
//     applies. Fewer than half of its witnesses, rounded down, may be silent, unless they were about to become members.
//   - Otherwise, all of its nodes answer, and at most one has lost its disk. It needs nothing, if a member has not
//     restarted. The complete log's node becomes primary.
//   - All of its members have restarted. It needs --no-other-nodes as well. The stopped nodes cannot know whether an
//     earlier --accept-loss let others go on, so recover lists those that it knows. Start any that is missing, or
//     accept a loss.
//   - One node is silent, and no other has lost its disk. It needs --members-stopped, once you have made sure of that.
//   - A node in a group of under ten is silent, and with the rebooted ones it makes up most members or half of the
//     group, a member among them. Start it, with an empty folder if its disk is gone, or accept a loss. It may have
//     joined them after a snapshot to which they were restored.
//   - One member is silent, and the others have restarted, or one of them has been rebooted. Start the silent one, or
//     accept a loss. Only it could show that their disks were not restored.
//   - Two or more are silent or have lost their disks. Bring them back and run it again, or accept a loss as below.
//   - Its copies hold two histories. It needs --members-stopped --accept-loss. The copies that are replaced keep their
//     writes.
//
// With --no-snapshot-restores, the two cases about restored disks do not apply.
//
// A follower that cannot record the rebuild, since its disk is full or has stalled or it is cut off from the store,
// counts as having lost its disk. If that is one too many, recover names it. A shard's nodes include any that its other
// nodes remember as a member or witness, even if no layout has them. They do not include one that joins with an empty
// folder once the rebuild has begun. A node counts as having lost its disk if its copy is empty, if it has filled that
// from other copies during the rebuild, or if it runs from a folder that it had left for another. The first two do not
// apply to a node that is still building its first copies and was never proposed as a member, or that is known never to
// have had another folder or freed a copy. Any other node with a new copy can count as having lost its disk
// (journal/bugs/new-copies-count-as-lost-disks.md) until 2 s after that has caught up.
//
// recover says "without loss" only of shards whose copies have all answered and agreed with the rebuilt primary, and in
// which some member has not restarted. For the others it says why it cannot know.
//
// A shard that is left keeps its sync set, and cannot change it. The command can be interrupted and run again.
//
// # Shards with no intact member
//
// This may lose confirmed writes. A shard that can recover without loss does so by itself, and recover refuses it. The
// same steps serve a member that waits because it reaches no other member and under half of the shard's witnesses.
// Nodes that were added since it lost them do not count. While those nodes answer and only their disks are full or
// hung, recover offers nothing: put the disks right, or stop those nodes.
//
// In a secure cluster it needs the nodes' folder as --credentials. --shard 3,7 limits it to those shards. With --addr,
// it checks that the control store belongs to that node's cluster. The shard starts a new generation: its positions
// jump, and every other copy is installed afresh. The keys of the entries that the promoted copy did not know to be
// committed get a new version, since a lost write may have had the old one. A shard can be recovered up to 511 times.
// If the control store was lost too, and two of the shard's nodes show no copy from their own disk, it skips some
// generations, which they may have used. It also does if all members had stopped and you did not give --no-other-nodes,
// or if the control store has restarted and a node is silent.
//
// Nodes do not trust folders that were copied, so a copied cluster waits in the same way. Stop the original, start the
// copy, and follow the same steps. A node with a copied folder dials no other node until its own control store tells it
// where they are. A node of the copy that is given the original's --control exits with an error.
package rescue
