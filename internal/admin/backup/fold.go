package backup

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// fold is the sum of a shard's entries since a base. Laid over the base's items, it gives the shard at the last entry.
type fold struct {
	keys    map[string]*foldedKey
	erased  map[string]changeNumber // The last deletion of each tag.
	changes changeNumber
}

// changeNumber orders a fold's changes, from 1.
type changeNumber int

// foldedKey is a key after its last change.
type foldedKey struct {
	at        changeNumber
	deleted   bool
	kind      shard.Type
	value     []byte
	expiresAt shard.WallTime
	members   map[string]*foldedMember // Nil for one that was removed.
	onBase    bool                     // The base's other members still count, or its value if this is a string.
	begun     bool                     // Some of those have been emitted.
}

// foldedMember knows when it came, since a small collection keeps that order.
type foldedMember struct {
	command.Member
	at changeNumber
}

func newFold() *fold { return &fold{keys: map[string]*foldedKey{}, erased: map[string]changeNumber{}} }

// apply takes only what changes keys, so a published message is never replayed.
func (f *fold) apply(e shard.Entry) {
	for c := range command.Changes(e) {
		switch f.changes++; c.Kind {
		case shard.DeleteTag:
			f.erased[string(c.Key)] = f.changes
		case shard.Delete:
			f.keys[string(c.Key)] = &foldedKey{at: f.changes, deleted: true}
		case shard.Put:
			f.put(c)
		case shard.SetExpiry:
			f.setExpiry(c)
		}
	}
}

func (f *fold) setExpiry(c command.Change) {
	k := f.keys[string(c.Key)]
	if k == nil {
		k = &foldedKey{onBase: true}
		f.keys[string(c.Key)] = k
	}
	k.at, k.expiresAt = f.changes, c.ExpiresAt
}

func (f *fold) put(c command.Change) {
	k, partial := f.keys[string(c.Key)], c.Type.IsCollection() && !c.Whole
	if k == nil || !partial {
		k = &foldedKey{onBase: partial}
		if f.keys[string(c.Key)] = k; c.Type.IsCollection() {
			k.members = map[string]*foldedMember{}
		}
	}
	k.at, k.kind, k.value, k.expiresAt = f.changes, c.Type, bytes.Clone(c.Value), c.ExpiresAt
	for _, name := range c.Removed {
		if k.members[string(name)] = nil; !k.onBase {
			delete(k.members, string(name))
		}
	}
	for _, m := range c.Members {
		f.changes++
		m.Name, m.Value = bytes.Clone(m.Name), bytes.Clone(m.Value)
		k.members[string(m.Name)] = &foldedMember{m, f.changes}
	}
}

// filter passes on what is left of one of the base's items.
func (f *fold) filter(it item, emit func(item) error) error {
	switch k := f.keys[string(it.Key)]; {
	case f.erased[string(shard.Tag(it.Key))] != 0 || k != nil && !k.onBase:
		return nil
	case k != nil && !k.kind.IsCollection():
		it.ExpiresAt = k.expiresAt
	case k != nil:
		it.members = slices.DeleteFunc(it.members, func(m command.Member) bool {
			_, changed := k.members[string(m.Name)]
			return changed
		})
		if len(it.members) == 0 {
			return nil
		}
		it.ExpiresAt, it.continues, k.begun = k.expiresAt, k.begun, true
	}
	return emit(it)
}

// emit follows the base's last item, with the keys that have changed.
func (f *fold) emit(emit func(item) error) (err error) {
	for _, key := range slices.Sorted(maps.Keys(f.keys)) {
		k := f.keys[key]
		it := item{Row: shard.Row{Key: []byte(key), Value: k.value, ExpiresAt: k.expiresAt, Type: k.kind}, continues: k.begun}
		switch {
		case k.deleted || k.at < f.erased[string(shard.Tag(it.Key))]:
		case k.kind.IsCollection():
			err = it.split(k.eachMember, emit)
		case !k.onBase:
			err = emit(it)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (k *foldedKey) eachMember(yield func(command.Member) bool) {
	left := slices.DeleteFunc(slices.Collect(maps.Values(k.members)), func(m *foldedMember) bool { return m == nil })
	slices.SortFunc(left, func(a, b *foldedMember) int { return cmp.Compare(a.at, b.at) })
	for _, m := range left {
		if !yield(m.Member) {
			return
		}
	}
}
