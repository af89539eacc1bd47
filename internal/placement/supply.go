package placement

import (
	"cmp"
	"slices"
)

// supply is for a group whose shards have two regions, when no sound and open group has. Its shards
// can go nowhere, so it stays open. If it is lame, a group within one region gives up its nodes for it.
// It reports whether there is such a pair.
func (r *roster) supply() bool {
	if slices.ContainsFunc(r.open(), func(t *team) bool { return (t.afar || len(t.regions) > 1) && !t.lame() }) {
		return false
	}
	needy := slices.DeleteFunc(slices.Clone(r.teams), func(t *team) bool { return !t.afar || !r.isHome(t.group) })
	if i := slices.IndexFunc(needy, func(t *team) bool { return !t.lame() }); i >= 0 {
		r.Groups[needy[i].group].Closing = false
		return false
	}
	slices.SortStableFunc(needy, func(a, b *team) int { return First(!r.stopped(r.facts, a.group), !r.stopped(r.facts, b.group)) })
	for _, heir := range needy {
		givers := slices.DeleteFunc(slices.Clone(r.teams), func(t *team) bool {
			return t.afar || !slices.ContainsFunc(t.live.nodes, heir.craves)
		})
		if len(givers) == 0 || len(heir.live.nodes) == 0 {
			continue
		}
		giver := slices.MinFunc(givers, func(a, b *team) int {
			return cmp.Or(First(r.Groups[a.group].Closing, r.Groups[b.group].Closing), First(a.empty, b.empty), cmp.Compare(len(a.nodes), len(b.nodes)))
		})
		r.Groups[heir.group].Closing = false
		r.close(giver)
		if !giver.empty && !slices.ContainsFunc(r.open(), func(t *team) bool { return !r.stopped(r.facts, t.group) }) {
			r.unite(heir.group, giver.group)
		}
		return true
	}
	return false
}

// isHome reports that a group has a shard which cannot turn back to another.
func (l *Layout) isHome(group GroupID) bool {
	return slices.ContainsFunc(l.Homes, func(h Home) bool { return h.Group == group && !l.mayTurnBack(h) })
}
