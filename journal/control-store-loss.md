# Losing the control store: seal the nodes, then trust only logs

The protocol needs one config for each (shard, epoch), ever. Reading the code showed four ways to break
that or get stuck: a restored store has the right cluster id; a member without its disk could vote; an
emptied store drew a new id, which locked restarted nodes out; and a copied node dialled the addresses in
its saved layout. The safety arguments below were made by hand, with their cases in `derive_test.go`. The
simulator later [found three holes](#what-the-simulator-found) in how they were carried out.

## A member without its own disk

etcd's `isMemberBootstrapped` refuses an empty member only if a peer answers, and member and cluster ids
are hashes of the flags. So two emptied members of three would form a quorum under the old ids while the
third was down. A copied folder is not checked at all.

A folder now carries the file identity that nodes use, and one that fails is set aside, so "old" and
"empty" are one case. The member waits on its peer port. If the others have a quorum, it removes its old
id, adds itself as a learner and asks for promotion, which the leader refuses until it has caught up. An
invitation key covers a crash between removal and addition, and is all that `members add` writes. Only if
every member is waiting do they found a store, under a random token. The price is that the first start
needs all of them.

Files rolled back in place keep their identity. Raft then panics in `commitTo`, at every start. The
member now spots that log entry and distrusts its folder, so it exits once.

## Noticing a store that went back

Comparing the reply's revision would come after the swap had landed, and registrations raise it too. So
each swap puts one key, and every transaction requires that key's version to be at least the highest
that the node has seen. Nodes save that count within 2 s, off the failover path, and also compare each
stored epoch with their own. The first to notice writes a mark that fails everyone's transactions.

## A rollback that no witness reaches

[Witnesses](witnesses.md) have since replaced the quorum that is chosen here.

That left the store open until the first such node called. It was a real hole, and
`TestAnEvictedMemberCannotTakeOverThroughARolledBackStore` showed it on four processes: a secondary and a follower are cut
off, the primary evicts the secondary, and the store goes back and is reachable only by those two. The secondary won
epoch 2 a second time, 0.2 s after the store started, while the real primary of epoch 2 went on committing.

| Option | Verdict |
|---|---|
| Every swap first asks most of the shard's nodes | Works with any etcd, but adds a long round trip to each failover, and stops a shard that has lost half its followers with a region. |
| Only after Raft's term changes | A transaction cannot compare the term, so the swap lands first. An ordinary election, which comes with a lost region, would count too. |
| Wait for every old member | The only exact rule, since any one of them may have made the forgotten swap. But one machine that does not return from a power cut would stop its shards. |
| A member records each restart before it serves, and nodes vouch (S10) | Chosen. A rollback needs a restart, and restarts are rare. Vouches stay in the store, so a later failover pays nothing. |

S9's majority of the followers was too weak here: in that test the one follower is a majority. So it is a majority of all the
shard's nodes. With up to four, that meets every pair that can commit, and the rule is exact.

## Rebuilding

| Option | Verdict |
|---|---|
| Store the newest config that any node knows | Loses writes. A primary drops a member, commits and restarts; nobody remembers the swap, and the dropped member is listed again. Its entries need not even show the new epoch. |
| Nodes fsync each config before using it | An fsync in every failover, and still says nothing of silent nodes. Not built. |
| Always promote the highest log in a new generation | Reinstalls every copy of healthy shards, and cannot tell whether it lost anything. Kept for `--accept-loss`. |
| Seal, then derive a config from what cannot be wrong | Chosen. |

The store first gets a floor, at least a million above every epoch seen, and no configs. Each node makes
the floor durable and adopts nothing below it. Without that, a swap that won but was never learned could
arrive from a peer between the survey and the new config. Then one of two arguments must hold:

- **Closed.** The primary, its members and any joiner that it proposed all still run, are sealed and know
  no later config. The first later config would have to be adopted by one of them, so none has taken
  effect. The same members are stored. I first left out the joiner: it can read the swap that added it,
  take over and recruit a stranger while all three old members notice nothing.
- **At most one blind holder.** Every commit is on two disks. If at most one holder is silent or has lost
  its disk since it last caught up, the answering logs hold everything. The running primary is chosen
  unless a log shows a later one, since it may still be committing; otherwise the highest log. A silent
  holder must be confirmed stopped, because it is not sealed.

In the second case no other node is known to hold everything, yet a config needs two members. The second
is a boot that never ran. To the protocol that is a member with a lost disk, so the primary recruits by S5
and the invariant holds at every step. A running primary takes over afresh there: otherwise it could
commit old-epoch entries that a rival's uncommitted start entry would outrank in a later rebuild.

With two blind holders the shard is refused. They could have been the whole sync set of a swap that only
they knew, and nothing that the others hold rules it out.

## What the simulator found

About one seed in 600 failed once it ran the production rebuild under the other faults.

| Hole | Result | Now |
|---|---|---|
| An emptied node counted as caught up on any proof, even an old one from a stale parent. | With one more blind holder, confirmed writes were dropped, under the words "without loss". | The proof must be from after its boot began, and its log synced. |
| A follower could become the only member with entries that came after the seal's one fsync. | A power loss in the next second lost confirmed writes. | A sealed copy syncs each change, and is named only once it reports that done. Syncing alone would leave the same window on a slow disk. |
| A primary that had stepped down, and was sealed before it read the new config, seemed about to take over. | The shard was never rebuilt. | A copy reports that it has seen a higher epoch. |

## Measured

Four nodes on loopback, on a shared 32-vCPU VM under other load. One run each, with writes going on. No
acknowledged write was missing in any.

| Case | Time |
|---|---|
| `recover`, healthy shards, store emptied (2 s of it is a fixed wait for nodes to report) | 3.3 to 4.4 s in three tests |
| The same on Debian's etcd 3.4.23, restored from an older copy | noticed 1.7 s after its start; 3.3 s |
| One member of five, from its start to its vote, after a rollback | 0.2 s |
| Two of five emptied at once | 8.1 s; etcd refused the change as "unhealthy" for most of it |

## Not covered

- [A holder that no answering node has heard of](bugs/k6-unseen-holder.md) is counted only if some node of this release has witnessed its arrival.
- After a restart of every member, [two dead followers](bugs/k29-dead-followers.md) are enough to need `--accept-loss`.
