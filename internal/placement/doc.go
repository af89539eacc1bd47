// Package placement decides where copies live and how the tree is shaped. It is
// pure: no I/O, clock or goroutine.
//
// # What the planner does
//
// The control members must be able to reach the nodes' --listen addresses. The planner asks each node how it is, every
// 3 s, or every 30 s at 3,000 nodes.
//
//   - When nodes arrive, the planner waits until none has come for 2 s, or for 30 s at most. Each that answers then
//     joins the group with the fewest nodes in its region, as a newcomer. A group that answers on under three hosts, or
//     has lost its second region, comes first.
//   - When the nodes in service fill one more group, the planner forms it, with its share of every region. That may
//     take followers from other groups. It waits for more nodes if a group would be left without its share, or without
//     a fourth host that it needs.
//   - When a group is in under three regions, the planner gives it a node from a group that has two in another region
//     and can do without one.
//   - When a group's second region is a single machine, the planner gives it another far node, a new one or one that
//     another group can spare, since that machine's death would stop its writes. Failing that, it moves the group's
//     shards and nodes to the other groups. It forms no such group, unless the whole cluster is like that.
//   - When groups differ in weight, the planner moves a shard, if that narrows the gap by a quarter of an average shard
//     plus 2% of a group. Half of a shard's weight is its size, and half its load in the group's busiest region, over
//     about 10 minutes. For its first 10 minutes a planner moves shards only to groups that have fewer.
//   - When a disk has under half of the free space that a move needs, the planner moves its group's largest shards
//     away, one at a time, to groups with room. If data is under half of what fills the disk, it only names the node.
//   - When a group has several sync sets, the planner passes shards from one to another by the same weights, and gives
//     a seat to any node of the region that has two fewer. That copies nothing, and takes effect after a calm minute.
//     With one sync set, the default, primaries move with their shards.
//   - When a host is short of processor time, or roles share a zone, the planner moves the roles. See Zones, and Roles
//     by load.
//   - When a node is drained or removed, the planner gives its seats to others and takes it out of its group. A primary
//     that cannot reach the planned successor for 2 s takes another follower meanwhile. A group that is then short
//     takes a spare node, if another has one.
//   - When a node is silent for --replace-after, the planner gives its planned seats to others. It stays in its group
//     until a spare or new node replaces it, and is back in service once it answers. Nobody is given up while half of
//     the nodes are silent.
//   - When removals leave enough nodes for one group fewer, or a group has under three hosts, the planner moves that
//     group's shards to the others, and then its nodes, which copy all of their new group's shards anew. Drained and
//     dead nodes count as present. A group that is whole again before it is empty stays.
//   - When a group's last far node is given up, and no group can spare one, the planner moves that group's shards to
//     groups that have two regions. Each takes writes again once it has a copy there.
//   - When the only group in two regions has under three hosts, the planner closes a group that is in one region
//     instead, and gives it that one's nodes. If a death leaves no group to move shards to, it unites the two. The
//     shards of the second go on in one region until the far node has copied them.
//   - When no group answers on three hosts, but the cluster does, the planner makes one group out of two. Their nodes
//     copy each other's shards at full speed, and writes go on as before meanwhile.
//   - When over a tenth of the nodes, and more than one, are silent, the planner starts no move. If moves are due,
//     cascade rebalance and status name those nodes.
//   - When an operator has paused it, the planner ends the moves under way, starts no copy, and moves no role for load.
//     A newcomer finishes the snapshot that it is fetching, and after a sixth of --erase-within the copies that it has
//     begun. A drain goes on as far as it needs no copy.
//
// No move takes a shard from a group in two regions to a group in one. The planner starts no move, and gives no node a
// group, unless each disk would still have 384 MiB and a quarter of its data free. Nodes on one host whose disks have
// one size count as sharing one. cascade status names a node that is in the way, and the planner goes on once it has
// room. Until then, rebalance ends with an error that names it.
//
// A drained node frees its data, whose space returns as the disk is compacted. It still forwards Redis commands, and
// fails /readyz. Undoing a drain copies the data again. A drain that would leave under three hosts is refused. So is
// one that would leave a group in one region. A command that is waiting fails if another order replaces its own. A
// removed node's name is barred until cascade undrain NAME. If that node does not run, the command says so, and the
// node gets a group once it answers. One that was removed while it was down keeps its data, so delete its folder. If a
// sync set turns out to list a removed node, that node is removing again until it has been replaced.
//
// # The fourth host
//
// A shard on three hosts confirms writes on two disks while one host is down. Once four hosts of its group have served
// it at the same time, it needs three disks until you say otherwise. Neither a new node nor a step of the planner
// lowers that need, or raises it before the copies can meet it. The same holds for the second region.
//
//   - One of three hosts is dead, and a new node copies or has replaced it: the shard needs two disks
//     (journal/bugs/three-hosts-confirm-on-two-disks.md), as before. It needs three once the dead one serves again
//     beside the new one.
//   - One of four hosts is dead and has been given up: the shard needs three. The node stays in its group until one on
//     another host has its copies.
//   - You drain or remove one of four hosts, or all of its nodes start again on the other three: the shard needs two.
//   - The shard had to leave a broken group or a nearly full disk for a group on three hosts: the shard needs three, so
//     any one failure stops its writes, which is an open bug (journal/bugs/moved-shard-needs-all-three-hosts.md).
//     cascade status warns, and cascade waves waits. Add a host, or remove a node that you do without.
//
// The planner takes no group's fourth host, and moves no shard that needs three disks from an open group to one on
// three hosts, unless nothing else can relieve a disk. Once any group has four hosts, new groups need four too. A group
// on three then gets the next spare node, and is closed if it cannot otherwise get its share of the shards or of the
// homes, provided that another has room for its data. So a cluster with --followers 0 that grows one node at a time
// forms its second group at eight nodes, which is an open bug (journal/bugs/six-nodes-form-no-second-group.md). To get
// groups of three, run cascade rebalance --followers 0. That order lasts until the cluster is next at rest.
//
// # Newcomers
//
// A node that joins a group with data copies its shards one at a time, at --rate. Until it serves them all it fails
// /readyz, clients read elsewhere, and cascade status counts the shards to go. A drained node of that group gives up
// its seats at once, but keeps its copies until then. A newcomer copies at full speed if a sync set needs it: the nodes
// that answer are on under three hosts, or have lost their second region. So does a node that has lost its folder. A
// group's first far node keeps its pace as long as two members can commit.
//
// # A move
//
//   - In the stage "copying", the new group builds its copies, in a tree of its own below the old sync set. The stage
//     ends when all of its nodes are within a second of the primary, except for those silent for 5 s.
//   - In the stage "switching", clients read from the new group. The primary replaces one secondary at a time, hands
//     over, and is replaced. The stage ends when all three members are in the new group.
//
// Each old node then frees its copy (S11). A move turns back if the new group closes, or for 5 s lacks three hosts or
// its second region. A shard that is switching from one region to two turns back only after cascade one-region allow or
// remove --region. A node that answers and never catches up holds a move back. cascade status names it; mend it or
// drain it. The planner drains it by itself once most of its group is ready, and no copy there has begun to serve for
// ten minutes (or a longer --replace-after) plus four times what the copying should take. It spares a node that is its
// group's fourth host. Run cascade undrain when it is mended.
//
// Go clients ask for changes of the layout once a second while in use, more often during moves, and at once when a node
// no longer has a shard.
//
// A node takes one new copy at a time, as a snapshot from a follower of its region that has the shard, or else from a
// secondary there. So all of a group's nodes copy a shard at once. One such donor serves up to three. Where donors are
// fewer, as in a new region, the other nodes wait for their parents' copies, and each level of the tree can add as much
// time again.
//
// The log that the donor still has comes too, or for three of a region's new copies that of a secondary there, if it is
// longer. The first of them also asks the primary if that is there, and any member whose region gets no new copy. So a
// Watch that is behind resumes on the new nodes. That counts against the rate, and for all of a group's shards it is
// one node's log. At the default rate that adds half a minute, or under three at 4,200 writes a second.
//
// # Returning to the plan
//
// After a failover, the planned primary and secondaries get their places back, by the same steps. That waits until the
// sync set and the returning node have both been well for a minute. The wait doubles, up to 32 minutes, for a node that
// returned within the last hour. Each return counts as a takeover or an eviction in the metrics. A planned primary
// whose links lose packets returns too, and then hands over again within seconds. Drain it until they are mended.
//
// # Zones
//
//   - A sync set: the primary and its near secondary are in different zones. In one region, the three members are in
//     three. A recruit comes from the zone that has no member, if a node there answers.
//   - A tree: the stream enters each zone once, at its first follower, which feeds the rest. A region's head and its
//     standby are in different zones.
//   - A group: it gets an even share of each zone's nodes. Nodes do not change groups for that later.
//   - Writes: the forwarders take zones in turn, and a client whose forwarder falls silent tries another zone first.
//   - Reads: they stay in the client's zone while it has a follower that serves. The client keeps one connection to
//     another zone, since the first read on a new one would wait for a lost member's replacement.
//   - A rolling restart: a wave has one zone of each region, and the zones go in order of their names.
//
// Zones are a preference, and no promise rests on them. A write never waits for a zone, and a group that has too few
// zones does without. A repair can leave two members in one zone until the set returns to its plan.
//
// # Roles by load
//
// Each node on Linux reports how long its threads run and wait for a processor, and how much of its processors other
// programs and the hypervisor take. From that the planner works out one figure for each host, its contention. That is
// how many times as long its nodes wait as they run, with extra weight where others cause the waits. Nodes that may use
// the same processors get the same figure, so a cluster on one machine never moves a role for load.
//
// A host is contended if others take 15% more of its processors than of the median host's, and its figure is 1.5 times
// the median. The nodes' own work never makes it so, since a flood would follow their roles. That goes by an average
// over about a minute, in which what other programs take counts half, after an allowance for the kernel's work for the
// nodes. A host that starves, with a figure of 20, is contended after 2 s. None becomes so in the minute after one of
// its nodes has restarted.
//
// The planner hears from a primary every second, and from other nodes every 3 to 30 s, so a starved secondary can take
// that much longer. Then:
//
//   - The host's seats go to others in the same region, at once. A primary hands over to its near secondary, and is
//     replaced. It leaves its region only while all of its group's hosts there are contended, and only if they starve.
//   - A follower that feeds others there swaps places with a leaf.
//   - Forwarders, recruits and clients' reads go elsewhere while they can.
//
// Each role goes to a host with little contention and few roles, so groups that share hosts do not all choose the same.
// Contention counts before zones, and regions before both. cascade status names the contended hosts, and the leading
// control member logs each with its figure. After cascade rebalance pause, no further host becomes contended.
//
// Once a quarter of a region's hosts are contended, only one that starves or has a seat is added. A host stops being
// contended after a minute in which it stands out by less than half as much. Its reads and forwarders then return. Its
// seats and its place in the tree do not, unless a zone needs them.
//
// The planner does not help where the nodes fill their hosts themselves. cascade status warns of each node whose
// processors have been over 60% busy for five minutes, stolen time included.
//
// # Followers by region
//
// A group gets an even share of each region's nodes, and enough new nodes form a new group. Where one region has more
// readers, order more followers there instead:
//
//	cascade rebalance --followers eu-west=20,us-east=12
//
// It prints how many nodes to start. The numbers leave out the planned members. A region that you do not name keeps the
// followers that it has, rounded down, and --followers N goes back to one number for all.
//
//   - To add followers: give the order, and then start the nodes. They join the groups as newcomers, and no shard
//     moves. If you raise every region's number, run cascade rebalance pause first and resume last, or groups close to
//     fill the others.
//   - To have fewer: cascade remove the nodes, and then give the order. The groups share out those that are left. In
//     the other order, spare nodes may form new groups.
//
// A new group is formed only once every region has the nodes for its followers. A new follower copies all of its
// group's shards, so this serves a forecast, and not a burst.
//
// The planner weighs a shard's reads by what they cost each follower in its group's busiest region, since that region
// fills up first.
package placement
