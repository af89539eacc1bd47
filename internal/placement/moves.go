package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A move must narrow the gap between two groups by more than this many average
// shards, plus this share of an average group. So noise moves nothing back and forth.
const (
	leastGain      = 0.25
	leastGainShare = 0.02
)

// fitness is how good a home a group is for a moving shard.
type fitness int

const (
	unable  fitness = iota // It is stopped.
	passing                // It is closing, so the shard would have to move again.
	lasting
)

// advanceMoves takes each moving shard to its next stage, once it is ready for that. A move whose
// target closes, stops or would take its second region or fourth host is called off, whether or not the shard takes writes.
func (l *Layout) advanceMoves(facts Facts) {
	groups := l.plannedSets()
	c, known, room := l.chooser(groups, facts), map[GroupID]fitness{}, &space{Layout: l, facts: facts}
	fit := func(group GroupID) fitness {
		if _, judged := known[group]; !judged {
			known[group] = l.fitness(facts, group)
		}
		return known[group]
	}
	for i, home := range l.Homes {
		id, other := shard.ID(i), home.Move.Other
		switch home.Move.Stage {
		case Copying:
			narrows := l.reachesAfar(home.Group) && !l.reachesAfar(other)
			thins := fit(home.Group) == lasting && l.wantsFourHosts(id) && !l.offersFourHosts(other) && !room.packed(home.Group)
			if members := facts.Members(id); (narrows || thins || fit(other) < lasting) && len(members) > 0 && l.atHome(id, members) {
				l.Homes[id].Move = Move{}
			} else if !narrows && (fit(other) == lasting || fit(other) > fit(home.Group)) {
				if caughtUp(facts, l.staying(other), id) || fit(home.Group) == unable && l.waitsForItsPlan(id) {
					l.settleIn(facts, id, other, groups, c)
				}
			}
		case Switching:
			if members := facts.SyncSet(id); len(members) == shard.FullSet && l.atHome(id, members) {
				l.Homes[id].Move = Move{}
			} else if l.mayTurnBack(home) && fit(other) > fit(home.Group) {
				l.settleIn(facts, id, other, groups, c)
			}
		}
	}
}

// mayTurnBack reports that a shard which is switching could return to its old group. One that has
// begun to commit in two regions goes on doing so, unless an operator allows one.
func (l *Layout) mayTurnBack(home Home) bool {
	return home.Move.Stage == Switching && (!l.spread(home.Group) || l.reachesAfar(home.Move.Other))
}

func (l *Layout) fitness(facts Facts, group GroupID) fitness {
	switch {
	case l.stopped(facts, group):
		return unable
	case l.Groups[group].Closing:
		return passing
	}
	return lasting
}

// atHome reports that none of a shard's members is a guest.
func (l *Layout) atHome(id shard.ID, members []shard.NodeID) bool {
	return !slices.ContainsFunc(members, func(n shard.NodeID) bool { return !slices.Contains(l.Holders(id), n) })
}

// waitsForItsPlan reports that a moving shard needs a second region only because its plan seats a
// node there that an operator has given up. No copy can serve until the shard has another plan.
func (l *Layout) waitsForItsPlan(id shard.ID) bool {
	return l.NeedsTwoRegions(id) && !l.spread(l.Homes[id].Group) && l.InOneRegion(slices.DeleteFunc(l.Keepers(id), l.outgoing))
}

// burden is what a group, or one of its sync sets, will hold when the moves under way have ended.
type burden struct {
	home     Home // The group, and for a sync set its members too.
	weight   float64
	shards   int
	moves    int
	movables []shard.ID
	afar     bool // The group has two regions.
	wide     bool // Its shards must stay on four hosts.
	ample    bool // It has that many.
}

// takers returns the targets that may get a group's shards. Only an operator takes a shard's second region or fourth host.
func (b *burden) takers(targets []*burden) []*burden {
	return slices.DeleteFunc(slices.Clone(targets), func(to *burden) bool { return b.afar && !to.afar || b.wide && !to.ample })
}

// meanWeight is that of some groups, with one more that may be among them.
func meanWeight(groups []*burden, also *burden) float64 {
	sum, count := also.weight, 1.0
	for _, b := range groups {
		if b != also {
			sum, count = sum+b.weight, count+1
		}
	}
	return sum / count
}

func lighter(a, b *burden) int { return cmp.Compare(a.weight, b.weight) }

func (b *burden) give(to *burden, weight float64) {
	b.weight, b.shards, b.moves = b.weight-weight, b.shards-1, b.moves+1
	to.weight, to.shards, to.moves = to.weight+weight, to.shards+1, to.moves+1
}

// offering returns a function that narrows the burdens' movables to some of those that they have now.
func offering(burdens []*burden) func(only func(*burden, shard.ID) bool) {
	all := make([][]shard.ID, len(burdens))
	for i, b := range burdens {
		all[i] = b.movables
	}
	return func(only func(*burden, shard.ID) bool) {
		for i, b := range burdens {
			b.movables = slices.DeleteFunc(slices.Clone(all[i]), func(id shard.ID) bool { return !only(b, id) })
		}
	}
}

// startMoves relieves full disks, gathers the homes, empties the closing groups, and evens out the others' weights.
func (l *Layout) startMoves(facts Facts) {
	weights, seasoned := facts.Weights()
	if weights == nil || l.troubled(func(n shard.NodeID) bool { return facts.Silence(n) > 0 }) {
		return
	}
	all, mean := l.burdens(weights)
	targets := slices.DeleteFunc(slices.Clone(all), func(b *burden) bool {
		return l.Groups[b.home.Group].Closing || l.expects(b.home.Group) || !l.running(facts, b.home.Group)
	})
	for group, wide := range l.wideGroups() {
		// A closing group's shards must go somewhere. They need three disks there too.
		if b := all[group]; wide {
			b.wide = !l.Groups[group].Closing || slices.ContainsFunc(b.takers(targets), func(to *burden) bool { return to.ample })
		}
	}
	room, g := &space{Layout: l, facts: facts}, newGathering(l)
	if seasoned && len(all) > 1 {
		g.reweigh(weights)
	}
	g.shareOut()
	room.relieve(all, targets, weights)
	g.gather(room, all, targets, weights)
	offer, gathered := offering(all), !g.underWay()
	for _, home := range l.RegionHomes {
		if leaders := g.leaders(targets, home.Name); gathered && len(leaders) > 1 {
			offer(func(_ *burden, id shard.ID) bool { return g.homes[id].Name == home.Name })
			l.evenGroups(room, leaders, leaders, meanWeight(leaders, leaders[0]))
		}
	}
	offer(func(b *burden, id shard.ID) bool {
		return gathered && g.homes[id].Name == "" || l.Groups[b.home.Group].Closing
	})
	l.evenGroups(room, all, targets, mean)
}

// evenGroups starts to move the movables of closing and heavy groups to light targets.
func (l *Layout) evenGroups(room *space, all, targets []*burden, mean float64) {
	facts := room.facts
	weights, seasoned := facts.Weights()
	// A group that stays open for its repair takes none of its share.
	repairing := slices.ContainsFunc(all, func(b *burden) bool { return !l.Groups[b.home.Group].Closing && l.stopped(facts, b.home.Group) })
	full := func(b *burden) bool { return b.moves >= l.Policy.Moves }
	for sources := slices.Clone(all); ; {
		sources, targets = slices.DeleteFunc(sources, full), slices.DeleteFunc(targets, full)
		if len(sources) == 0 || len(targets) == 0 {
			return
		}
		from := slices.MaxFunc(sources, func(a, b *burden) int {
			return cmp.Or(First(l.Groups[b.home.Group].Closing, l.Groups[a.home.Group].Closing), lighter(a, b))
		})
		closing := l.Groups[from.home.Group].Closing
		bar, takers := mean, from.takers(targets)
		if len(takers) == 0 {
			sources = slices.DeleteFunc(sources, func(b *burden) bool { return b == from })
			continue
		}
		if closing && (len(l.Full) > 0 || repairing || len(takers) < len(targets)) {
			bar = math.Inf(1) // The groups that can take shards take more than their share.
		} else if len(takers) < len(targets) {
			bar = max(mean, meanWeight(takers, from))
		}
		to := slices.MinFunc(takers, lighter)
		i := from.choose(to, weights, bar, closing)
		// Weights from a short watch may only go along with the numbers of shards.
		if i < 0 || !seasoned && !closing && from.shards < to.shards+2 {
			sources = slices.DeleteFunc(sources, func(b *burden) bool { return b == from })
			continue
		}
		id := from.movables[i]
		// A shard that takes no writes would only hold up the moves that can end, unless guests are what it needs.
		if facts.SyncSet(id) == nil && (!closing || len(facts.Members(id)) == 0) {
			from.movables = slices.Delete(from.movables, i, i+1)
			continue
		}
		if !room.reserve(facts.Size(id), l.Groups[to.home.Group].Nodes...) {
			targets = slices.DeleteFunc(targets, func(b *burden) bool { return b == to })
			continue
		}
		l.startMove(from, to, i, weights)
	}
}

// startMove begins to copy one of a group's movables to another group.
func (l *Layout) startMove(from, to *burden, movable int, weights []float64) {
	id := from.movables[movable]
	from.movables = slices.Delete(from.movables, movable, movable+1)
	l.Homes[id].Move = Move{Stage: Copying, Other: to.home.Group}
	from.give(to, weights[id])
}

// troubled reports that several nodes in service, and over a tenth, are silent. A
// move would then add to the trouble, and they would miss their copies.
func (l *Layout) troubled(silent func(shard.NodeID) bool) bool {
	nodes := l.inService()
	all := len(nodes)
	return len(slices.DeleteFunc(nodes, func(n Node) bool { return !silent(n.ID) })) > max(1, all/10)
}

// HoldsMoves reports that the groups' shares of the shards are uneven, and that silent nodes keep the planner from evening them out.
func (l *Layout) HoldsMoves(silent func(shard.NodeID) bool) bool {
	all, _ := l.burdens(slices.Repeat([]float64{1}, l.Shards()))
	open := slices.DeleteFunc(all, func(b *burden) bool { return l.Groups[b.home.Group].Closing })
	if len(open) == 0 {
		return false
	}
	least := slices.MinFunc(open, lighter)
	return slices.MaxFunc(open, lighter).shards > least.shards+1 &&
		(l.troubled(silent) || l.crewOf(least.home.Group, func(n shard.NodeID) bool { return !silent(n) }).lame())
}

// burdens returns each group's burden, and the mean weight of an open group.
func (l *Layout) burdens(weights []float64) (all []*burden, mean float64) {
	open := 0
	for i, g := range l.EachGroup {
		if all = append(all, &burden{home: Home{Group: i}, afar: l.reachesAfar(i), ample: l.offersFourHosts(i)}); !g.Closing {
			open++
		}
	}
	for id, home := range l.Homes {
		b := all[home.Group]
		if home.Move.Stage != "" {
			b.moves++
			all[home.Move.Other].moves++
		} else {
			b.movables = append(b.movables, shard.ID(id))
		}
		if home.Move.Stage == Copying {
			b = all[home.Move.Other]
		}
		b.weight, b.shards = b.weight+weights[id], b.shards+1
		mean += weights[id] / float64(open)
	}
	return all, mean
}

// choose returns the index of the shard whose move would leave two groups closest,
// or -1. Only a group above the mean gives, and only one below it takes, so that no
// shard makes a stop on its way.
func (b *burden) choose(to *burden, weights []float64, mean float64, closing bool) int {
	if to.weight >= mean || !closing && b.weight <= mean && to.weight > 0 {
		return -1
	}
	best, gap := -1, b.weight-to.weight
	left := func(i int) float64 { return math.Abs(gap - 2*weights[b.movables[i]]) }
	for i, id := range b.movables {
		worthwhile := closing || min(weights[id], gap-weights[id]) > leastGain && gap-weights[id] > leastGain+leastGainShare*mean
		if worthwhile && (best < 0 || left(i) <= left(best)) {
			best = i
		}
	}
	return best
}
