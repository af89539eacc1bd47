package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// This file gathers each home's shards in as few groups as will carry them, since a group needs a sync set for each of its homes.

// reweighAt is the factor by which a home's weight must have changed before the groups are shared out again.
const reweighAt = 1.25

// portion counts shards by the name of their home.
type portion map[shard.Region]int

func (p portion) names() []shard.Region { return slices.Sorted(maps.Keys(p)) }

func (p portion) overlap(other portion) (shards int) {
	for name, count := range p {
		shards += min(count, other[name])
	}
	return shards
}

// gathering is what the planner works out about homes and groups in one round.
type gathering struct {
	*Layout
	homes     []shard.Home // By shard.
	sizes     portion
	held, due []portion // By group. A shard that is being copied counts with its target.
}

func newGathering(l *Layout) *gathering {
	g := &gathering{Layout: l, homes: l.homeOfEach(), sizes: portion{}}
	for range l.Groups {
		g.held, g.due = append(g.held, portion{}), append(g.due, portion{})
	}
	for id, home := range l.Homes {
		if name := g.homes[id].Name; name != "" {
			if g.sizes[name]++; home.Move.Stage == Copying {
				g.held[home.Move.Other][name]++
			} else if home.Members != nil { // A first plan has yet to place it.
				g.held[home.Group][name]++
			}
		}
	}
	return g
}

func (g *gathering) weight(name shard.Region) float64 {
	return cmp.Or(g.HomeWeights[name], float64(g.sizes[name]))
}

// reweigh stores the homes' weights, if one is far from what the groups were shared out by.
func (g *gathering) reweigh(weights []float64) {
	now := map[shard.Region]float64{}
	for id, home := range g.homes {
		if home.Name != "" {
			now[home.Name] += weights[id]
		}
	}
	for name, weight := range now {
		if was := g.weight(name); max(weight, was) > reweighAt*min(weight, was) {
			g.HomeWeights = now
			return
		}
	}
}

// cut lays the homes end to end, and cuts them into portions of equal weight. Fewer portions than there are homes have several.
func (g *gathering) cut(count int) []portion {
	portions := make([]portion, count)
	for i := range portions {
		portions[i] = portion{}
	}
	var total, at float64
	for _, name := range g.sizes.names() {
		total += g.weight(name)
	}
	for _, name := range g.sizes.names() {
		each := g.weight(name) / float64(g.sizes[name])
		for range g.sizes[name] {
			portions[min(int((at+each/2)/total*float64(count)), count-1)][name]++
			at += each
		}
	}
	return portions
}

// shareOut gives each open group a portion, and stores the names in it. A group keeps its homes if some
// portion has just those. Otherwise it gets the portion of which it can lead the most, and then holds the most.
func (g *gathering) shareOut() {
	var open []GroupID
	for i, group := range g.EachGroup {
		if !group.Closing {
			open = append(open, i)
		}
	}
	if len(open) == 0 || len(g.sizes) == 0 {
		return
	}
	type match struct {
		group   GroupID
		portion int
		merit   [3]int
	}
	var matches []match
	portions, barred := g.cut(len(open)), g.barred(open)
	for i, p := range portions {
		names := p.names()
		for _, group := range open {
			same := slices.Equal(g.Groups[group].Leads, names)
			matches = append(matches, match{group, i, [...]int{-p.overlap(barred[group]), First(false, same), p.overlap(g.held[group])}})
		}
	}
	slices.SortStableFunc(matches, func(a, b match) int { return slices.Compare(b.merit[:], a.merit[:]) })
	served := map[GroupID]bool{}
	for _, m := range matches {
		if len(portions[m.portion]) > 0 && !served[m.group] {
			g.due[m.group], portions[m.portion], served[m.group] = portions[m.portion], nil, true
		}
	}
	g.passOn(open, barred)
	for i := range g.Groups {
		g.Groups[i].Leads = g.due[i].names()
	}
}

// barred returns, by group, the homes in whose regions it keeps no node although another does. So the loss or drain of a whole region moves no shard.
func (g *gathering) barred(open []GroupID) map[GroupID]portion {
	barred, regions := map[GroupID]portion{}, map[GroupID]map[shard.Region]int{}
	for _, group := range open {
		barred[group] = portion{}
		regions[group] = g.crewOf(group, g.remains).regions
	}
	for _, home := range g.RegionHomes {
		unable := slices.DeleteFunc(slices.Clone(open), func(group GroupID) bool { return regions[group][home.Region] > 0 })
		for _, group := range unable {
			if len(unable) < len(open) {
				barred[group][home.Name] = math.MaxInt
			}
		}
	}
	return barred
}

// passOn gives what a group cannot lead to the one with the least, among those that can.
func (g *gathering) passOn(open []GroupID, barred map[GroupID]portion) {
	for _, from := range open {
		for _, name := range g.due[from].names() {
			if barred[from][name] == 0 {
				continue
			}
			to := slices.MinFunc(open, func(a, b GroupID) int {
				return cmp.Or(cmp.Compare(barred[a][name], barred[b][name]), First(g.leads(a, name), g.leads(b, name)),
					cmp.Compare(g.due[a].overlap(g.sizes), g.due[b].overlap(g.sizes)))
			})
			g.due[to][name] += g.due[from][name]
			delete(g.due[from], name)
		}
	}
}

func (l *Layout) leads(group GroupID, name shard.Region) bool {
	return slices.Contains(l.Groups[group].Leads, name)
}

// lacks returns how many more of a home's shards are due to a group.
func (g *gathering) lacks(group GroupID, name shard.Region) int {
	return g.due[group][name] - g.held[group][name]
}

// leaders returns those of the groups that lead a home.
func (g *gathering) leaders(groups []*burden, name shard.Region) []*burden {
	return slices.DeleteFunc(slices.Clone(groups), func(b *burden) bool { return !g.leads(b.home.Group, name) })
}

// gather starts to move shards to the groups that lead their homes. It takes those that
// only wait for their turn out of the movables, so that they go nowhere else.
func (g *gathering) gather(room *space, all, targets []*burden, weights []float64) {
	busy := func(b *burden) bool { return b.moves >= g.Policy.Moves }
	for _, from := range all {
		for _, id := range slices.Clone(from.movables) {
			name := g.homes[id].Name
			if name == "" || g.leads(from.home.Group, name) {
				continue
			}
			takers := g.leaders(from.takers(targets), name)
			slices.SortStableFunc(takers, func(a, b *burden) int {
				return cmp.Or(First(g.lacks(a.home.Group, name) > 0, g.lacks(b.home.Group, name) > 0), First(busy(b), busy(a)), lighter(a, b))
			})
			for _, to := range takers {
				i := slices.Index(from.movables, id)
				if busy(from) || busy(to) {
					from.movables = slices.Delete(from.movables, i, i+1)
					break
				}
				if room.facts.SyncSet(id) != nil && room.reserve(room.facts.Size(id), g.Groups[to.home.Group].Nodes...) {
					g.startMove(from, to, i, weights)
					g.held[to.home.Group][name]++
					break
				}
			}
		}
	}
}

// underWay reports that a shard is leaving an open group which does not lead its home. The groups' weights say little meanwhile.
func (g *gathering) underWay() bool {
	for id, home := range g.Homes {
		source, name := home.Group, g.homes[id].Name
		if home.Move.Stage == Switching {
			source = home.Move.Other
		}
		if home.Move.Stage != "" && name != "" && !g.Groups[source].Closing && !g.leads(source, name) {
			return true
		}
	}
	return false
}

// firstShards returns each group's shards in a first plan. The free ones even out the numbers.
func (l *Layout) firstShards() [][]shard.ID {
	g, ids := newGathering(l), make([][]shard.ID, len(l.Groups))
	g.shareOut()
	for id, home := range g.homes {
		if home.Name != "" {
			group := slices.IndexFunc(g.due, func(p portion) bool { return p[home.Name] > 0 })
			g.due[group][home.Name]--
			ids[group] = append(ids[group], shard.ID(id))
		}
	}
	for id, home := range g.homes {
		if home.Name == "" {
			least := 0
			for group := range ids {
				if len(ids[group]) < len(ids[least]) {
					least = group
				}
			}
			ids[least] = append(ids[least], shard.ID(id))
		}
	}
	return ids
}
