package replica

import "github.com/cascade-kv/cascade/internal/shard"

// Fate says what must happen before a copy is freed, or replaced by a snapshot (S15).
type Fate string

// The fates. The last three also name the file that the copy is saved in.
const (
	// Continued is a copy that the shard's history holds. Nothing need be saved.
	Continued Fate = "continued"
	// Ahead is a copy that has come further than what would take its place. It stays.
	Ahead Fate = "ahead"
	// Conflicting is a copy that another contradicts, with no loss accepted. All of it is saved.
	Conflicting Fate = "conflict"
	// Abandoned is a copy from before an accepted loss. Its log is saved.
	Abandoned Fate = "abandoned"
	// Uncompared is a copy that has missed a rebuild of the control store. Its log is saved.
	Uncompared Fate = "uncompared"
)

// Fate judges the copy, given a committed point of the history that would take its place, or
// zero if none is known yet. floor is that of the last rebuild of the control store.
func (c *Copy) Fate(next shard.Point, floor shard.Epoch) Fate {
	held, generation := c.committed, max(c.config.Generation, next.Position.Generation())
	switch {
	case c.tainted:
		return Conflicting
	case next.Position != 0 && held.Outranks(next):
		return Ahead
	case held.Contradicts(next):
		return Conflicting
	case c.Last().Position.Generation() < generation && !generation.Renewed():
		return Abandoned
	case held.Epoch < floor && next.Epoch >= floor:
		return Uncompared
	}
	return Continued
}
