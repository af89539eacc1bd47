package resp

import (
	"context"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// maxSearchedEntries is how much of a log is read for one question. Past that, another
	// round costs less.
	maxSearchedEntries = 256
	maxDeletions       = 256 // Kept for each shard.
)

// deletions dates absent rows, which have no version, by the end of one shard's log. All
// connections share it, so the log is read once, and only while pipelines ask.
type deletions struct {
	mu sync.Mutex
	// Invariant: found has every deletion above from and up to through, in order.
	from, through shard.Position
	found         []deletion
}

type deletion struct {
	position shard.Position
	kind     shard.EffectKind
	hash     uint64 // Of the key or the tag.
}

// mayHaveDeleted reports whether a key that a read found absent may have been deleted
// since an earlier position.
func (b *backend) mayHaveDeleted(ctx context.Context, v *view, key []byte, since shard.Position, read *result) bool {
	if read.position <= since {
		return false
	}
	d := &b.deletions[read.shard]
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.through+maxSearchedEntries < read.position && read.position <= since+maxSearchedEntries {
		d.from, d.through, d.found = since, since, nil
	}
	if d.from <= since && d.through < read.position && read.position <= d.through+maxSearchedEntries {
		ctx, cancel := context.WithTimeout(ctx, b.timeout)
		defer cancel()
		page := b.read(ctx, &wire.Request{Verb: wire.Follow, Shard: read.shard, After: d.through, MaxAge: shard.MaxAge}, v, false)
		if page.refusal != nil {
			d.from, d.through, d.found = read.position, read.position, nil // So that those in line do not try again.
		}
		d.add(page.entries)
	}
	ofKey, ofTag := xxh3.Hash(key), xxh3.Hash(shard.Tag(key))
	return since < d.from || d.through < read.position || slices.ContainsFunc(d.found, func(e deletion) bool {
		return e.position > since && (e.kind == shard.Delete && e.hash == ofKey || e.kind == shard.DeleteTag && e.hash == ofTag)
	})
}

// add takes the entries that come directly after through.
func (d *deletions) add(entries []shard.Entry) {
	for _, entry := range entries {
		d.through = entry.Position
		for effect := range entry.Effects() {
			if effect.Kind == shard.Delete || effect.Kind == shard.DeleteTag {
				d.found = append(d.found, deletion{entry.Position, effect.Kind, xxh3.Hash(effect.Key)})
			}
		}
	}
	if extra := len(d.found) - maxDeletions; extra > 0 {
		d.from, d.found = d.found[extra-1].position, slices.Clone(d.found[extra:])
	}
}
