package placement

import (
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// This file keeps tags through a loss or a rollback of the control store. See journal/bugs/rebuild-forgets-homes.md.

// KeepsTags reports that l may follow an earlier layout: it has all of that one's homes, or a restore has replaced them.
// A proposed home may also give way to one that has been confirmed.
func (l *Layout) KeepsTags(earlier *Layout) bool {
	dropped := func(h shard.Home) bool {
		return !l.ProposedHomes.Has(h) && !slices.ContainsFunc(l.RegionHomes, h.Clashes)
	}
	return l.Retagged > earlier.Retagged || l.RegionHomes.Keeps(earlier.RegionHomes) && !slices.ContainsFunc(earlier.ProposedHomes, dropped)
}

// RecallHomes gives l every home that these layouts of its cluster have, whatever their versions, but for those that a restore
// has replaced. Of two that clash, it takes a confirmed one, or else the one that more of them have, or else the one that it had.
func (l *Layout) RecallHomes(witnesses ...*Layout) {
	for _, w := range witnesses {
		if w.Retagged > l.Retagged {
			l.Retagged, l.RegionHomes, l.ProposedHomes = w.Retagged, nil, nil
		}
	}
	tagsOf := func(h shard.Home) shard.Home { h.Region = ""; return h }
	all, votes, confirmed := l.AllHomes(), map[shard.Home]int{}, map[shard.Home]bool{}
	for _, home := range l.RegionHomes {
		confirmed[tagsOf(home)] = true
	}
	for _, w := range witnesses {
		if w.Retagged < l.Retagged {
			continue
		}
		for _, home := range w.RegionHomes {
			confirmed[tagsOf(home)] = true
		}
		for _, home := range w.AllHomes() {
			if votes[tagsOf(home)]++; !slices.ContainsFunc(all, func(h shard.Home) bool { return tagsOf(h) == tagsOf(home) }) {
				all, l.Levels = append(all, home), l.Max(w.Levels)
			}
		}
	}
	surer := func(a, b shard.Home) int {
		return cmp.Or(First(confirmed[tagsOf(a)], confirmed[tagsOf(b)]), votes[tagsOf(b)]-votes[tagsOf(a)])
	}
	var kept shard.Homes
	for _, home := range slices.SortedStableFunc(slices.Values(all), surer) {
		if !slices.ContainsFunc(kept, home.Clashes) {
			kept = append(kept, home)
		}
	}
	l.setHomes(slices.DeleteFunc(all, func(h shard.Home) bool { return !kept.Has(h) }), func(h shard.Home) bool { return confirmed[tagsOf(h)] })
}
