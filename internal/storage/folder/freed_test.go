package folder

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAFolderListsItsFreedShardsOnlyIfItKnowsThemAll(t *testing.T) {
	whole := Standing{CaughtUp: 7, First: 7}
	listing := whole.Freeing(0).Freeing(300)
	for id, want := range map[shard.ID]bool{0: false, 1: true, 300: false, 301: true} {
		if got := listing.OnlyFreed().HasOnlyOthers(id); got != want || listing.First != 0 {
			t.Errorf("that %+v has kept shard %d is %v", listing, id, got)
		}
	}
	repaired := listing
	repaired.CaughtUp = 8
	for name, s := range map[string]Standing{
		"it was damaged since":                   repaired,
		"it freed one more after that":           repaired.Freeing(2),
		"it was damaged before":                  Standing{CaughtUp: 8, First: 7}.Freeing(2),
		"an earlier release has freed some":      Standing{CaughtUp: 7}.Freeing(2),
		"it has not caught up since it was made": Standing{}.Freeing(2),
	} {
		if freed := s.OnlyFreed(); freed != "" {
			t.Errorf("%s, and it claims to have freed only %s", name, freed)
		}
	}
}
