package state

import (
	"bytes"
	"hash/maphash"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// The elements of large collections are rows in a section of their own, and in a table within each
// table. There a collection is what a tag is among keys: the rows that are ordered, scanned and erased together.

// of returns the part of t that holds a section's rows. Either may be nil.
func (t *table) of(s section) *table {
	if t == nil || s == rowSection {
		return t
	}
	return t.elements
}

// applyToElements takes an effect whose key is a shard.ElementKey.
func (t *table) applyToElements(e shard.Effect, position shard.Position) {
	if t.elements == nil {
		t.elements = newTable(t.seed, elementSection)
	}
	switch e.Kind {
	case shard.PutElement:
		e.Kind = shard.Put
	case shard.DeleteElement:
		e.Kind = shard.Delete
	default:
		e.Kind = shard.DeleteTag
	}
	t.elements.apply(e, maphash.Bytes(t.seed, e.Key), position)
}

// clear drops a collection's tree in constant time. Its nodes can still be found by their hashes.
func (t *table) clear(collection ref) {
	n := &t.nodes[collection]
	n.children[0], n.room = 0, n.room+1
}

// wasCleared reports that an element's node belongs to a tree that has been dropped.
func (t *table) wasCleared(r ref) bool {
	if t.erasures == 0 || t.section != elementSection {
		return false
	}
	collection, _ := t.findTag(elementSection.runOf(t.key(r)))
	return t.nodes[r].rows != t.nodes[collection].room
}

// present is row, for a node that was found by its hash.
func (t *table) present(r ref) shard.Row {
	if t.wasCleared(r) {
		return shard.Row{}
	}
	return t.row(r)
}

// elementRange is a stretch of the element section that a flush changes.
type elementRange struct {
	stored     []byte // What its stored keys start with.
	collection ref    // In the table of elements, or zero for all collections of an erased tag.
}

// elementRanges returns what a flush changes, in order. An erased tag comes before its collections.
func (f *frozenShard) elementRanges() (ranges []elementRange) {
	if f.table.erasures > 0 {
		for _, tag := range f.table.sorted(tagNode, compareTags) {
			if f.table.nodes[tag.ref].erased {
				ranges = append(ranges, elementRange{stored: appendTagKey(nil, f.sh.id, elementSection, tag.key)})
			}
		}
	}
	if f.table.elements != nil {
		for _, c := range f.table.elements.sorted(tagNode, bytes.Compare) {
			ranges = append(ranges, elementRange{elementSection.appendKey(nil, f.sh.id, c.key), c.ref})
		}
	}
	slices.SortFunc(ranges, func(a, b elementRange) int { return bytes.Compare(a.stored, b.stored) })
	return ranges
}

// writeElements is writeRows for elements. It drops those of erased tags, and those whose head is gone.
func (s *Store) writeElements(file *staging, purge *purger, f *frozenShard) error {
	t, arena := f.table.elements, new(Arena)
	w := rowWriter{store: s, file: file, purge: purge, frozen: f, table: t}
	var purged []byte
	for _, r := range f.elementRanges() {
		kept := r.collection != 0 && !f.lostItsHead(t.key(r.collection))
		if purged == nil || !bytes.HasPrefix(r.stored, purged) {
			purge.end()
			if purged = nil; !kept || t.nodes[r.collection].erased {
				purged = r.stored
				if err := purge.begin(noSpace, purged); err != nil {
					return err
				}
			}
		}
		if kept {
			if err := w.writeTag(r.collection); err != nil {
				return err
			}
			if err := s.refreshPages(f, t, t.key(r.collection), arena); err != nil {
				return err
			}
		}
	}
	purge.end()
	return nil
}

// lostItsHead reports that the frozen table leaves no large collection where these elements were.
func (f *frozenShard) lostItsHead(elements shard.ElementKey) bool {
	head, decided := f.table.decides(string(elements.Owner()))
	return decided && !head.Type.IsLarge()
}
