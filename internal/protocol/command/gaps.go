package command

import (
	"bytes"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A script that takes a collection's first member in a loop would pass all its earlier deletes in each round.
// So a patch remembers where a walk has found nothing, and a later walk that starts there goes straight to the far end.

const (
	leastGapRows = 16
	mostGaps     = 8
)

// gap says that a walk shows nothing before the name end, which need not be there any more.
type gap struct {
	walk shard.Walk // Only its prefix, its edge and its direction.
	end  []byte
}

// skip returns the walk that starts at the end of the gap.
func (g *gap) skip(w shard.Walk) shard.Walk {
	w.Edge = g.end
	if w.Reverse {
		w.Edge = append(slices.Clip(g.end), 0)
	}
	return w
}

// has reports that a name lies within the gap.
func (g *gap) has(name []byte) bool {
	w := &g.walk
	if !bytes.HasPrefix(name, w.Prefix) {
		return false
	}
	if w.Reverse {
		return bytes.Compare(name, g.end) > 0 && (len(w.Edge) == 0 || bytes.Compare(name, w.Edge) < 0)
	}
	return bytes.Compare(name, g.end) < 0 && bytes.Compare(name, w.Edge) >= 0
}

// gaps are those of one collection, with the newest last.
type gaps []*gap

// atStartOf returns the gap in which a walk starts, or nil.
func (all gaps) atStartOf(w *shard.Walk) *gap {
	for _, g := range all {
		sameWay := g.walk.Reverse == w.Reverse && bytes.Equal(g.walk.Prefix, w.Prefix)
		if sameWay && (bytes.Equal(g.walk.Edge, w.Edge) || len(w.Edge) > 0 && g.has(w.Edge)) {
			return g
		}
	}
	return nil
}

func (all *gaps) add(w *shard.Walk, end []byte) {
	if len(*all) == mostGaps {
		*all = slices.Delete(*all, 0, 1)
	}
	*all = append(*all, &gap{shard.Walk{Prefix: bytes.Clone(w.Prefix), Edge: bytes.Clone(w.Edge), Reverse: w.Reverse}, bytes.Clone(end)})
}

// endAt shortens the gaps within which a name has been put.
func (all gaps) endAt(name []byte) {
	for _, g := range all {
		if g.has(name) {
			g.end = name
		}
	}
}
