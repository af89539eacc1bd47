package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// roster decides which nodes form which group, in a layout that is being edited.
// It counts only nodes in service, and a node in transfer with its next group.
type roster struct {
	*Layout
	facts Facts
	teams []*team // By group.
	idle  []Node  // In no group, and not silent.
}

// team is the nodes that a group will have.
type team struct {
	crew
	live  crew // Without the absent.
	group GroupID
	seats map[shard.Region]int // Its planned members.
	afar  bool                 // Its copies are in two regions, even if one would do for now.
	empty bool                 // It holds no shard, so a change of its nodes costs nothing.
}

func (t *team) enlist(n Node) {
	t.add(n)
	t.live.add(n)
}

// wants reports that the team's shards need n in order to have full sync sets that commit.
func (t *team) wants(n Node) bool { return !t.empty && t.live.craves(n) }

// newRoster takes every node to answer if there are no facts.
func newRoster(l *Layout, facts Facts) *roster {
	r, placed := &roster{Layout: l, facts: facts}, make(map[shard.NodeID]bool, len(l.Nodes))
	for i := range l.EachGroup {
		spread := l.spread(i)
		r.teams = append(r.teams, &team{crew: newCrew(spread), live: newCrew(spread), group: i, seats: map[shard.Region]int{}, afar: l.reachesAfar(i), empty: true})
	}
	for _, home := range l.Homes {
		if r.teams[home.Group].empty = false; home.Move.Stage != "" {
			r.teams[home.Move.Other].empty = false
		}
	}
	for i, g := range l.EachGroup {
		for _, id := range g.Nodes {
			to, transferred := l.Transfers[id]
			if placed[id] = true; !transferred {
				to = i
			}
			switch n, _ := l.Node(id); {
			case l.States[id] != "":
			case facts != nil && absent(facts, id):
				r.teams[to].add(n)
			default:
				r.teams[to].enlist(n)
			}
		}
	}
	r.markWide()
	r.countSeats()
	r.idle = slices.DeleteFunc(l.inService(), func(n Node) bool { return placed[n.ID] || facts != nil && !facts.Answered(n.ID) })
	slices.SortFunc(r.idle, byPlace)
	return r
}

// open returns the teams that are not closing.
func (r *roster) open() []*team {
	return slices.DeleteFunc(slices.Clone(r.teams), func(t *team) bool { return r.Groups[t.group].Closing })
}

// regroup forms as many groups as the nodes in service fill, gives every such node
// a group, and closes the groups that cannot be kept up.
func (l *Layout) regroup(facts Facts) {
	l.reviewTransfers(facts)
	r := newRoster(l, facts)
	if r.uniteStuck() {
		return
	}
	wanted := r.groupsToForm()
	r.reopenUpTo(wanted)
	for extra := wanted - len(r.open()); extra > 0; extra /= 2 {
		if trial := l.clone(); trial.form(facts, extra) {
			*l = *trial
			return
		}
	}
	if r.fill(); r.supply() {
		return
	}
	if !slices.ContainsFunc(r.open(), func(t *team) bool { return !t.lame() }) {
		r.merge()
		return
	}
	for _, t := range r.open() {
		if t.lame() {
			r.close(t)
		}
	}
	r.closeDownTo(r.groupsToKeep())
	r.closeThin()
	r.closeFrail()
}

// reviewTransfers calls off those of absent nodes, and of nodes that their groups have come to need.
func (l *Layout) reviewTransfers(facts Facts) {
	maps.DeleteFunc(l.Transfers, func(n shard.NodeID, _ GroupID) bool { return absent(facts, n) })
	wide := l.wideGroups()
	for i, g := range l.EachGroup {
		if !slices.ContainsFunc(g.Nodes, l.outgoing) {
			continue
		}
		left := l.crewOf(i, func(n shard.NodeID) bool { return !l.outgoing(n) && !absent(facts, n) })
		left.wide = wide[i]
		maps.DeleteFunc(l.Transfers, func(id shard.NodeID, _ GroupID) bool {
			n, _ := l.Node(id)
			return slices.Contains(g.Nodes, id) && (left.lame() || left.thickenedBy(n) || !l.LocalSync && len(left.regions) == 1 && left.widenedBy(n))
		})
	}
}

// reopenUpTo takes back the closing of groups that are whole again, until this many are open.
func (r *roster) reopenUpTo(groups int) {
	open := len(r.open())
	for _, t := range r.teams {
		if open < groups && r.Groups[t.group].Closing && !t.empty && !t.lame() && !r.needlesslyFrail(t) && !r.needlesslyThin(t) {
			r.Groups[t.group].Closing = false
			open++
		}
	}
}

// merge is for when every open group is lame. One that still runs, with its drained nodes,
// takes every shard, and then the other groups' nodes. If none does, they pool their nodes.
func (r *roster) merge() {
	holding := slices.DeleteFunc(slices.Clone(r.teams), func(t *team) bool { return t.empty })
	heir := slices.MinFunc(holding, func(a, b *team) int {
		return cmp.Or(
			First(!r.stopped(r.facts, a.group), !r.stopped(r.facts, b.group)), First(b.lame(), a.lame()),
			First(len(a.live.nodes) > 0, len(b.live.nodes) > 0), First(r.Groups[b.group].Closing, r.Groups[a.group].Closing),
		)
	})
	runs := r.running(r.facts, heir.group)
	r.Groups[heir.group].Closing = false
	for _, t := range r.teams {
		if t != heir && (runs || t.empty) {
			r.close(t)
		}
	}
	if r.stopped(r.facts, heir.group) {
		r.pool(heir)
	}
}

// form opens more groups, and reports whether no group is then lame, the new ones answer, and the
// regions are shared out no worse than before. Two full groups of three cannot trade nodes later.
func (l *Layout) form(facts Facts, extra int) bool {
	before := newRoster(l, facts)
	confined, slighted := before.confined(), before.slighted()
	for range extra {
		if i := slices.IndexFunc(l.Groups, func(g Group) bool { return g.Closing && len(g.Nodes) == 0 }); i >= 0 && before.teams[i].empty {
			l.Groups[i] = Group{}
		} else {
			l.Groups = append(l.Groups, Group{})
		}
	}
	r := newRoster(l, facts)
	r.fill()
	r.markWide()
	return !slices.ContainsFunc(r.open(), func(t *team) bool { return t.lame() || t.empty && (t.live.lame() || t.thin()) }) &&
		r.confined() <= confined && r.slighted() <= slighted && len(r.frailTeams()) == 0
}

// confined counts the open teams that are within one region, in a cluster that needs two (S12).
// One that has lost its second region is lame instead, and no excuse for another.
func (r *roster) confined() (count int) {
	if r.LocalSync || sameRegion(r.inService()) {
		return 0
	}
	for _, t := range r.open() {
		if sameRegion(t.nodes) && !t.afar {
			count++
		}
	}
	return count
}

// slighted counts the open teams that need a region in which another has two nodes.
func (r *roster) slighted() (count int) {
	open := r.open()
	for _, t := range open {
		if !r.LocalSync && len(t.regions) < enoughRegions && slices.ContainsFunc(open, func(other *team) bool {
			return slices.ContainsFunc(other.nodes, func(n Node) bool { return t.widenedBy(n) && other.regions[n.Region] > 1 })
		}) {
			count++
		}
	}
	return count
}

// closeDownTo closes the worst groups, and of equals the smallest, until no more than this many are open.
func (r *roster) closeDownTo(groups int) {
	open := r.open()
	slices.SortStableFunc(open, func(a, b *team) int {
		return cmp.Or(First(b.lame(), a.lame()), First(a.afar, b.afar), cmp.Compare(len(b.nodes), len(a.nodes)))
	})
	for _, t := range open[min(len(open), max(groups, 1)):] {
		r.close(t)
	}
}

func (r *roster) close(t *team) {
	r.Groups[t.group].Closing = true
	for _, n := range t.nodes {
		delete(r.Transfers, n.ID)
	}
}

// fill places the idle nodes, and then transfers others to the groups that need them. A group whose
// shards need an idle node comes first, even if it is closing. A node whose disk is too small for any group stays idle.
func (r *roster) fill() {
	open, room := r.open(), &space{Layout: r.Layout, facts: r.facts}
	for _, n := range r.idle {
		roomy := slices.DeleteFunc(slices.Clone(r.teams), func(t *team) bool {
			return r.Groups[t.group].Closing && !t.wants(n) || !room.fits(n.ID, t.group)
		})
		if len(roomy) == 0 {
			r.Full[n.ID] = true
			continue
		}
		// Clients read from their own region, so each region is shared out evenly.
		t := slices.MinFunc(roomy, func(a, b *team) int {
			return cmp.Or(
				First(a.wants(n) && len(a.live.nodes) > 0, b.wants(n) && len(b.live.nodes) > 0), First(a.wants(n), b.wants(n)),
				First(!r.LocalSync && a.steadiedBy(n), !r.LocalSync && b.steadiedBy(n)),
				First(!a.empty && a.thickenedBy(n), !b.empty && b.thickenedBy(n)),
				cmp.Compare(r.share(a, n.Region), r.share(b, n.Region)), cmp.Compare(a.zones[placeOf(n)], b.zones[placeOf(n)]),
				cmp.Compare(len(a.nodes), len(b.nodes)), cmp.Compare(a.hosts[n.Host], b.hosts[n.Host]),
			)
		})
		t.enlist(n)
		room.reserve(room.groupBytes(t.group), n.ID)
		r.addFollower(t.group, n.ID)
	}
	for again := true; again; {
		again = false
		for _, to := range open {
			if r.needy(to) && r.transferTo(to, open, room) {
				again = true
			}
		}
	}
}

// short reports that a team takes any node that another can spare.
func (r *roster) short(t *team) bool {
	return t.empty || t.cramped() || len(t.nodes) < r.Policy.groupSize()
}

// needy reports that a team may have use for another's node.
func (r *roster) needy(t *team) bool {
	return r.short(t) || r.lacksAny(t) || t.thin() || !r.LocalSync && len(t.regions) < enoughRegions &&
		(frail(t.nodes) || slices.ContainsFunc(r.Nodes, t.widenedBy))
}

// transferTo finds one more node for a team, and reports whether it did. Of equals
// it takes the lowest follower, which feeds nobody.
func (r *roster) transferTo(to *team, open []*team, room *space) bool {
	var best Node
	var source *team
	var bestMerit []int
	for _, from := range open {
		for _, n := range from.live.nodes {
			if from == to || !r.mayTransfer(n, from, to) || !room.fits(n.ID, to.group) {
				continue
			}
			merit := []int{
				-First(to.craves(n) || to.thickenedBy(n), false), from.regions[n.Region] - to.regions[n.Region], len(from.nodes),
				from.zones[placeOf(n)] - to.zones[placeOf(n)], from.hosts[n.Host] - to.hosts[n.Host],
			}
			if order := slices.Compare(merit, bestMerit); order > 0 || order == 0 && !r.seated(n.ID) {
				best, source, bestMerit = n, from, merit
			}
		}
	}
	if source != nil {
		source.drop(best)
		source.live.drop(best)
		to.enlist(best)
		room.reserve(room.groupBytes(to.group), best.ID)
		r.Transfers[best.ID] = to.group
	}
	return source != nil
}

// mayTransfer holds if a transfer is worth the copies that it throws away. A new group takes its
// share of every region, but no node that it could repay only with the same. Any other takes only a spare node, or one of a region that it needs.
// Absent nodes do not make a node spare.
func (r *roster) mayTransfer(n Node, from, to *team) bool {
	ahead, aheadThere := len(from.nodes)-len(to.nodes), from.regions[n.Region]-to.regions[n.Region]
	spare := len(from.live.nodes) > r.Policy.groupSize()
	wanted := r.short(to) && (r.exceeds(from, n.Region) || to.lame()) || to.thickenedBy(n)
	ordered := r.lacks(to, n.Region) && r.exceeds(from, n.Region) && !r.seated(n.ID)
	worthwhile := (spare && wanted || ordered) && (to.craves(n) || !to.lame())
	if to.empty {
		trades := aheadThere > 1 && to.canRepay(&from.crew)
		worthwhile = (trades || ahead > 1 && aheadThere > 0 || to.craves(n) && ahead > 0) && (spare || len(from.live.nodes) == len(from.nodes))
	} else if from.empty {
		worthwhile = worthwhile && ahead > 1
	}
	switch {
	case r.LocalSync:
	case !to.empty && !to.lame() && !sameRegion(to.nodes) && sturdy(from.nodes) && !from.live.sturdyWithout(n):
		return false
	case !to.empty && to.steadiedBy(n) && frail(r.withResting(to)) && from.live.sturdyWithout(n),
		!to.empty && !to.cramped() && to.widenedBy(n) && (from.live.regions[n.Region] > 1 || to.stranded()):
		worthwhile = true
	case from.regions[n.Region] == 1 && len(from.regions) <= enoughRegions:
		return false
	}
	return worthwhile && from.live.spares(n) && !from.live.lame() && !r.outgoing(n.ID) && (r.LocalSync || !from.live.spansBy(n))
}

// seated reports that some planned sync set has a node.
func (l *Layout) seated(node shard.NodeID) bool {
	return slices.ContainsFunc(l.Homes, func(h Home) bool { return slices.Contains(h.Members, node) })
}

// addFollower ranks a node below the group's followers, so that none of them
// gets a new parent, and above the nodes that are meant for sync sets.
func (l *Layout) addFollower(group GroupID, id shard.NodeID) {
	ranks := l.Groups[group].Nodes
	at := len(ranks)
	for at > 0 && slices.ContainsFunc(l.Homes, func(h Home) bool { return h.Group == group && slices.Contains(h.Members, ranks[at-1]) }) {
		at--
	}
	l.Groups[group].Nodes = slices.Concat(ranks[:at], []shard.NodeID{id}, ranks[at:])
	if slices.ContainsFunc(l.Homes, func(h Home) bool { return h.Group == group }) {
		l.Newcomers[id] = true
	}
}

// dropFollower gives a node's rank to the lowest follower of its region, so that
// few others get a new parent.
func (l *Layout) dropFollower(group GroupID, id shard.NodeID) {
	delete(l.Newcomers, id)
	ranks := slices.Clone(l.Groups[group].Nodes)
	at := slices.Index(ranks, id)
	if i := l.successor(ranks, at); i > at {
		ranks[at], at = ranks[i], i
	}
	l.Groups[group].Nodes = slices.Delete(ranks, at, at+1)
}
