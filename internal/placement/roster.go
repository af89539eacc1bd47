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
	teams []*team // By group.
	idle  []Node  // In no group.
}

// team is the nodes that a group will have.
type team struct {
	group   GroupID
	nodes   []Node
	regions map[shard.Region]int
	hosts   map[string]int
	empty   bool // It holds no shard, so a change of its nodes costs nothing.
}

func (t *team) add(n Node) {
	t.nodes = append(t.nodes, n)
	t.regions[n.Region]++
	t.hosts[n.Host]++
}

func (t *team) drop(n Node) {
	t.nodes = slices.DeleteFunc(t.nodes, func(other Node) bool { return other.ID == n.ID })
	t.regions[n.Region]--
	if t.hosts[n.Host]--; t.hosts[n.Host] == 0 {
		delete(t.hosts, n.Host)
	}
}

// cramped reports that the team has too few hosts for a sync set.
func (t *team) cramped() bool { return len(t.hosts) < shard.FullSet }

// craves reports that the team is cramped, and that n is on a host that it lacks.
func (t *team) craves(n Node) bool { return t.cramped() && t.hosts[n.Host] == 0 }

// spares reports that the team has enough hosts without n.
func (t *team) spares(n Node) bool {
	return len(t.hosts) > shard.FullSet || !t.cramped() && t.hosts[n.Host] > 1
}

// spansBy reports that the team would be within one region without n, and is not with it.
func (t *team) spansBy(n Node) bool {
	return t.regions[n.Region] == 1 && sameRegion(slices.DeleteFunc(slices.Clone(t.nodes), func(other Node) bool { return other.ID == n.ID }))
}

func newRoster(l *Layout) *roster {
	r, placed := &roster{Layout: l}, make(map[shard.NodeID]bool, len(l.Nodes))
	for i := range l.EachGroup {
		r.teams = append(r.teams, &team{group: i, regions: map[shard.Region]int{}, hosts: map[string]int{}, empty: true})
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
			if n, _ := l.Node(id); l.States[id] == "" {
				r.teams[to].add(n)
			}
		}
	}
	r.idle = slices.DeleteFunc(l.inService(), func(n Node) bool { return placed[n.ID] })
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
	for i, g := range l.EachGroup {
		if countHosts(l.staying(i)) < shard.FullSet { // It needs the nodes that it was to give away.
			maps.DeleteFunc(l.Transfers, func(n shard.NodeID, _ GroupID) bool { return slices.Contains(g.Nodes, n) })
		}
	}
	r, size := newRoster(l), l.Policy.groupSize()
	for extra := min(len(l.inService())/size, l.Shards()) - len(r.open()); extra > 0; extra /= 2 {
		if trial := l.clone(); trial.form(facts, extra) {
			*l = *trial
			return
		}
	}
	r.fill(facts)
	if !slices.ContainsFunc(r.open(), func(t *team) bool { return !t.cramped() }) {
		r.merge(facts)
		return
	}
	for _, t := range r.open() {
		if t.cramped() {
			r.close(t)
		}
	}
	// Drained and dead nodes may come back, so they keep a group open.
	present := len(slices.DeleteFunc(slices.Clone(l.Nodes), func(n Node) bool { return l.States[n.ID] == Removing }))
	r.closeDownTo((present + size - 1) / size)
}

// merge is for when no open group has enough hosts. One that still runs on enough,
// with its drained nodes, takes every shard, and then the other groups' nodes.
func (r *roster) merge(facts Facts) {
	able := slices.DeleteFunc(slices.Clone(r.teams), func(t *team) bool { return t.empty || !r.running(facts, t.group) })
	if len(able) == 0 {
		return
	}
	heir := slices.MinFunc(able, func(a, b *team) int {
		return cmp.Or(First(b.cramped(), a.cramped()), First(r.Groups[b.group].Closing, r.Groups[a.group].Closing))
	})
	for _, t := range r.teams {
		if r.Groups[t.group].Closing = false; t != heir {
			r.close(t)
		}
	}
}

// form opens more groups, and reports whether every group then has enough hosts, and
// no more groups than before lack a second region.
func (l *Layout) form(facts Facts, extra int) bool {
	confined := newRoster(l).confined()
	for range extra {
		if i := slices.IndexFunc(l.Groups, func(g Group) bool { return g.Closing && len(g.Nodes) == 0 }); i >= 0 {
			l.Groups[i] = Group{}
		} else {
			l.Groups = append(l.Groups, Group{})
		}
	}
	r := newRoster(l)
	r.fill(facts)
	return !slices.ContainsFunc(r.open(), (*team).cramped) && r.confined() <= confined
}

// confined counts the open teams that are within one region, in a cluster that needs two (S12).
func (r *roster) confined() (count int) {
	if r.LocalSync || sameRegion(r.inService()) {
		return 0
	}
	for _, t := range r.open() {
		if sameRegion(t.nodes) {
			count++
		}
	}
	return count
}

// closeDownTo closes the smallest groups, until no more than this many are open.
func (r *roster) closeDownTo(groups int) {
	open := r.open()
	slices.SortStableFunc(open, func(a, b *team) int {
		return cmp.Or(First(b.cramped(), a.cramped()), cmp.Compare(len(b.nodes), len(a.nodes)))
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

// fill places the idle nodes, and then transfers others to the groups that need them.
// A node whose disk is too small for any group stays idle.
func (r *roster) fill(facts Facts) {
	open, room := r.open(), &space{Layout: r.Layout, facts: facts}
	for _, n := range r.idle {
		roomy := slices.DeleteFunc(slices.Clone(open), func(t *team) bool { return !room.fits(n.ID, t.group) })
		if len(roomy) == 0 {
			r.Full[n.ID] = true
			continue
		}
		// Clients read from their own region, so each region is shared out evenly.
		t := slices.MinFunc(roomy, func(a, b *team) int {
			return cmp.Or(
				First(a.craves(n) && !a.empty, b.craves(n) && !b.empty), cmp.Compare(a.regions[n.Region], b.regions[n.Region]),
				cmp.Compare(len(a.nodes), len(b.nodes)), cmp.Compare(a.hosts[n.Host], b.hosts[n.Host]),
			)
		})
		t.add(n)
		room.reserve(room.groupBytes(t.group), n.ID)
		r.addFollower(t.group, n.ID)
	}
	for again := true; again; {
		again = false
		for _, to := range open {
			if needy := to.empty || to.cramped() || len(to.nodes) < r.Policy.groupSize(); needy && r.transferTo(to, open, room) {
				again = true
			}
		}
	}
}

// transferTo finds one more node for a team, and reports whether it did. Of equals
// it takes the lowest follower, which feeds nobody.
func (r *roster) transferTo(to *team, open []*team, room *space) bool {
	var best Node
	var source *team
	var bestMerit []int
	for _, from := range open {
		for _, n := range from.nodes {
			if from == to || !r.mayTransfer(n, from, to) || !room.fits(n.ID, to.group) {
				continue
			}
			merit := []int{
				-First(to.craves(n), false), from.regions[n.Region] - to.regions[n.Region], len(from.nodes),
				from.hosts[n.Host] - to.hosts[n.Host],
			}
			if order := slices.Compare(merit, bestMerit); order > 0 || order == 0 && !r.seated(n.ID) {
				best, source, bestMerit = n, from, merit
			}
		}
	}
	if source != nil {
		source.drop(best)
		to.add(best)
		room.reserve(room.groupBytes(to.group), best.ID)
		r.Transfers[best.ID] = to.group
	}
	return source != nil
}

// mayTransfer holds if a transfer is worth the copies that it throws away. A new
// group takes its share of every region. Any other takes only a spare node.
func (r *roster) mayTransfer(n Node, from, to *team) bool {
	ahead, aheadThere := len(from.nodes)-len(to.nodes), from.regions[n.Region]-to.regions[n.Region]
	worthwhile := len(from.nodes) > r.Policy.groupSize() && (to.craves(n) || !to.cramped())
	if to.empty {
		worthwhile = aheadThere > 1 || ahead > 1 && aheadThere > 0 || to.craves(n) && ahead > 0
	} else if from.empty {
		worthwhile = worthwhile && ahead > 1
	}
	return worthwhile && from.spares(n) && !r.outgoing(n.ID) && (r.LocalSync || !from.spansBy(n))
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
