package placement

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// This file keeps tags through a loss or a rollback of the control store. See journal/bugs/rebuild-forgets-homes.md.

// KeepsTags reports that l may follow an earlier layout: it gives all of that one's tags, or a restore has replaced them.
func (l *Layout) KeepsTags(earlier *Layout) bool {
	return l.Retagged > earlier.Retagged || l.RegionHomes.Keeps(earlier.RegionHomes)
}

// RecallHomes gives l every home that these layouts of its cluster have, whatever their versions, but for those
// that a restore has replaced. Of two that clash, it takes the one that more of them have, or else the one that it had.
func (l *Layout) RecallHomes(witnesses ...*Layout) {
	for _, w := range witnesses {
		if w.Retagged > l.Retagged {
			l.Retagged, l.RegionHomes = w.Retagged, nil
		}
	}
	tagsOf := func(h shard.Home) shard.Home { h.Region = ""; return h }
	all, votes := slices.Clone(l.RegionHomes), map[shard.Home]int{}
	for _, w := range witnesses {
		if w.Retagged < l.Retagged {
			continue
		}
		for _, home := range w.RegionHomes {
			if votes[tagsOf(home)]++; !slices.ContainsFunc(all, func(h shard.Home) bool { return tagsOf(h) == tagsOf(home) }) {
				all, l.Levels = append(all, home), l.Max(w.Levels)
			}
		}
	}
	var kept shard.Homes
	for _, home := range slices.SortedStableFunc(slices.Values(all), func(a, b shard.Home) int { return votes[tagsOf(b)] - votes[tagsOf(a)] }) {
		if !slices.ContainsFunc(kept, home.Clashes) {
			kept = append(kept, home)
		}
	}
	l.RegionHomes = slices.DeleteFunc(all, func(h shard.Home) bool { return !slices.Contains(kept, h) })
}
