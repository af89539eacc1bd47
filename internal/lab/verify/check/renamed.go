package check

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
	"github.com/cascade-kv/cascade/internal/shard"
)

// An accepted loss gives the rows of the last writes that it keeps a new version, which is the new generation's origin.

func generationOf(p history.Position) shard.Generation { return shard.Position(p).Generation() }

// renames reports that a version is one which an accepted loss may have given to a write at a position.
func renames(version, written history.Position) bool {
	g := generationOf(version)
	return shard.Position(version) == g.Origin() && !g.Renewed() && written < version
}

// shownVersion is the version that a read gave for a write.
type shownVersion struct {
	write   *history.Op
	in      shard.Generation
	version history.Position
}

// contradicts reports that one generation has shown a write both renamed and not. Every copy gets the new version as the generation starts.
func (s shownVersion) contradicts(earlier shownVersion) bool {
	sameRow := s.write != nil && s.write == earlier.write && s.in == earlier.in
	return sameRow && (renames(s.version, earlier.version) || renames(earlier.version, s.version))
}

// mayBeRenamedUnder reports that an accepted loss may have replaced the version of a failed condition. The key then
// went on in a later generation, was not seen in the version's own after the failure, and never showed that version again.
func (k *key) mayBeRenamedUnder(failed touch) bool {
	version := failed.item.Version
	later := func(t touch) bool { return generationOf(t.at()) > generationOf(version) }
	disproves := func(t touch) bool {
		if later(t) {
			return t.item.Version == version
		}
		return t.Start > failed.End
	}
	return version != 0 && slices.ContainsFunc(k.placed, later) && !slices.ContainsFunc(k.placed, disproves)
}
