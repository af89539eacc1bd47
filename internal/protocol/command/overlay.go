package command

import (
	"strings"

	"github.com/cascade-kv/cascade/internal/shard"
)

// An overlay may still hold this many applied entries, of about this many bytes.
const (
	spareEntries = 1024
	spareBytes   = 1 << 20
)

// effectNumber orders the effects that an overlay has indexed, from 1.
type effectNumber int

// PendingRow is what unapplied entries leave of a key.
type PendingRow struct {
	shard.Row
	// NeedsValue says that they have only set its expiry, so its value is that of the stored row.
	NeedsValue bool

	by effectNumber
}

// Overlay shows a primary its own unapplied entries. It indexes them only when
// a lookup needs it, so plain puts cost nothing here.
type Overlay struct {
	from, to shard.Position // It reflects the entries after from, up to to.
	rows     map[string]PendingRow
	tags     map[string]effectNumber // The last delete of each.
	effects  effectNumber
	elements Patch
	// Its rows keep the entries' bytes alive. It starts over when those pass maxBytes.
	bytes, maxBytes int
}

// Lookup returns what the entries after applied, given as pending, leave of a
// key. It reports false if they do not touch it.
func (o *Overlay) Lookup(key []byte, applied shard.Position, pending []shard.Entry) (PendingRow, bool) {
	if o.reflect(applied, pending); len(pending) == 0 {
		return PendingRow{}, false
	}
	row, ok := o.rows[string(key)]
	if o.tags[string(shard.Tag(key))] > row.by {
		return PendingRow{}, true
	}
	return row, ok
}

// Changes returns the names of the keys in a database that those entries touch, and whether they flush it.
func (o *Overlay) Changes(database shard.Database, applied shard.Position, pending []shard.Entry) (names map[string]bool, flushed bool) {
	o.reflect(applied, pending)
	names = map[string]bool{}
	for key := range o.rows {
		if name, inside := strings.CutPrefix(key, string(database.Prefix())); inside {
			names[name] = true
		}
	}
	return names, o.tags[string(database.Tag())] > 0
}

// Keys returns how many keys Changes has gone through.
func (o *Overlay) Keys() int { return len(o.rows) }

// Elements is Lookup for the elements of large collections.
func (o *Overlay) Elements(applied shard.Position, pending []shard.Entry) *Patch {
	o.reflect(applied, pending)
	o.elements.lasting = true
	return &o.elements
}

func (o *Overlay) reflect(applied shard.Position, pending []shard.Entry) {
	if len(pending) == 0 {
		*o = Overlay{}
		return
	}
	if o.rows == nil || o.to < applied || int(applied-o.from) > spareEntries+len(pending) || o.bytes > o.maxBytes {
		*o = Overlay{from: applied, to: applied, rows: make(map[string]PendingRow), tags: make(map[string]effectNumber)}
	}
	for _, entry := range pending[o.to-applied:] {
		o.index(entry)
	}
	if o.maxBytes == 0 {
		o.maxBytes = 2*o.bytes + spareBytes
	}
}

func (o *Overlay) index(entry shard.Entry) {
	o.to, o.bytes = entry.Position, o.bytes+len(entry.Bytes())
	for effect := range entry.Effects() {
		o.effects++
		switch {
		case effect.Kind == shard.DeleteTag:
			o.tags[string(effect.Key)] = o.effects
		case effect.Kind.OfElements():
			o.elements.Apply(effect)
		case effect.Kind == shard.SetExpiry:
			row, written := o.rows[string(effect.Key)]
			row.Version, row.ExpiresAt, row.by = entry.Position, effect.ExpiresAt, o.effects
			row.NeedsValue = row.NeedsValue || !written
			o.rows[string(effect.Key)] = row
		default:
			o.rows[string(effect.Key)] = PendingRow{Row: RowAfter(effect, entry.Position), by: o.effects}
		}
	}
}
