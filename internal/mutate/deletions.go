package mutate

import (
	"github.com/zeebo/xxh3"

	"github.com/cascade-kv/cascade/internal/shard"
)

// deletionsKept is how many of a node's latest deletions are remembered, at least.
const deletionsKept = 1 << 15

// Deletions remembers where a node's primaries last deleted keys and tags. A deleted
// key has no version, so only this shows that an absent key has existed meanwhile.
type Deletions struct {
	newer, older generation
	terms        uint64
}

// generation is the deletions of a stretch of time. It is forgotten whole.
type generation struct {
	at   map[uint64]shard.Position // By the hash of a key or tag, with its term's seed.
	last map[*Term]shard.Position
}

// Term is one primary's part of a node's Deletions.
type Term struct {
	all     *Deletions
	seed    uint64         // For keys. The next number is for tags.
	unknown shard.Position // Anything may have been deleted up to here.
}

// Begin starts the term of a primary that has inherited the log up to last.
func (d *Deletions) Begin(last shard.Position) *Term {
	d.terms++
	return &Term{all: d, seed: 2 * d.terms, unknown: last}
}

// Note takes the effects of the term's next entry.
func (t *Term) Note(effects []shard.Effect, position shard.Position) {
	for i := range effects {
		switch effect := &effects[i]; effect.Kind {
		case shard.Delete:
			t.remember(xxh3.HashSeed(effect.Key, t.seed), position)
		case shard.DeleteTag:
			t.remember(xxh3.HashSeed(effect.Key, t.seed+1), position)
		case shard.Put:
		}
	}
}

func (t *Term) remember(hash uint64, position shard.Position) {
	d := t.all
	if len(d.newer.at) == deletionsKept {
		for term, last := range d.older.last {
			term.unknown = last
		}
		clear(d.older.at)
		clear(d.older.last)
		d.newer, d.older = d.older, d.newer
	}
	if d.newer.at == nil {
		d.newer = generation{make(map[uint64]shard.Position), make(map[*Term]shard.Position)}
	}
	d.newer.at[hash], d.newer.last[t] = position, position
}

// DeletedFrom reports whether a key or its tag was deleted at a position or later.
// Where that is no longer known, it reports true.
func (t *Term) DeletedFrom(key []byte, from shard.Position) bool {
	last := t.unknown
	for _, hash := range [...]uint64{xxh3.HashSeed(key, t.seed), xxh3.HashSeed(shard.Tag(key), t.seed+1)} {
		last = max(last, t.all.newer.at[hash], t.all.older.at[hash])
	}
	return last >= from
}
