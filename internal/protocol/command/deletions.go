package command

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
}

// deleted is a key or a tag in one term. Seeds would not do to keep terms apart: under
// small ones, xxh3 gives many short names the same hash.
type deleted struct {
	term *Term
	kind shard.EffectKind
	hash uint64
}

// generation is the deletions of a stretch of time. It is forgotten whole.
type generation struct {
	at   map[deleted]shard.Position
	last map[*Term]shard.Position
}

// Term is one primary's part of a node's Deletions.
type Term struct {
	all     *Deletions
	unknown shard.Position // Anything may have been deleted up to here.
}

// Begin starts the term of a primary that has inherited the log up to last.
func (d *Deletions) Begin(last shard.Position) *Term {
	return &Term{all: d, unknown: last}
}

// Note takes the effects of the term's next entry.
func (t *Term) Note(effects []shard.Effect, position shard.Position) {
	for i := range effects {
		if effect := &effects[i]; effect.Kind == shard.Delete || effect.Kind == shard.DeleteTag {
			t.remember(deleted{t, effect.Kind, xxh3.Hash(effect.Key)}, position)
		}
	}
}

func (t *Term) remember(what deleted, position shard.Position) {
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
		d.newer = generation{make(map[deleted]shard.Position), make(map[*Term]shard.Position)}
	}
	d.newer.at[what], d.newer.last[t] = position, position
}

// LastDeletion returns a position after which neither a key nor its tag has been deleted.
// Where the true one is no longer known, it is later.
func (t *Term) LastDeletion(key []byte) shard.Position {
	last := t.unknown
	for _, what := range [...]deleted{{t, shard.Delete, xxh3.Hash(key)}, {t, shard.DeleteTag, xxh3.Hash(shard.Tag(key))}} {
		last = max(last, t.all.newer.at[what], t.all.older.at[what])
	}
	return last
}
