package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// pin keeps the elements of a View as they were at one position. Files and the frozen table never
// change. The active table does, so Apply leaves each pin the rows that it replaces there, and
// the trees that it drops. The shard's lock guards a pin.
type pin struct {
	hider
	files    *fileSet
	disk     diskView
	owners   map[string]bool         // The keys of its collections.
	replaced *table                  // The rows that the active table had, and has changed. Nil until there is one.
	cleared  map[string]*elementTree // By the key of a collection: what the active table has dropped of it.
}

// elementTree is what a table has of one collection.
type elementTree struct {
	root   ref
	erased bool // Its elements in older layers are gone.
}

func (t *table) treeOf(collection []byte) elementTree {
	tag, erased := t.findTag(collection)
	if tag == 0 {
		return elementTree{}
	}
	return elementTree{t.root(tag), erased}
}

// setPin moves the view to the present, and pins that.
func (v *View) setPin() error {
	s, sh := v.store, v.sh
	p := &pin{owners: make(map[string]bool), cleared: make(map[string]*elementTree)}
	sh.mu.Lock()
	p.hider = hider{sh: sh, active: sh.active.of(elementSection), frozen: sh.frozen.of(elementSection)}
	if p.active != nil {
		p.nodes = ref(len(p.active.nodes))
	}
	for i := range v.heads {
		p.owners[string(v.heads[i].Key)] = true
		s.fromMemory(sh, &v.heads[i], v.arena)
	}
	var err error
	p.files, err = s.disk.acquire(sh.pinned)
	p.disk = sh.view
	v.pin, v.position, sh.pins = p, sh.point.Position, append(sh.pins, p)
	if sh.mu.Unlock(); err != nil {
		return err
	}
	files, err := s.disk.read(p.files, search{mayWait: !v.arena.MemoryOnly})
	if err != nil {
		return err
	}
	for i := 0; i < len(v.heads) && err == nil; i++ {
		if needsDisk(&v.heads[i]) {
			v.heads[i], err = s.fromDisk(sh, p.disk, files, v.heads[i], v.arena)
		}
	}
	if err == nil && v.arena.Outgrown() {
		err = ErrOutgrown
	}
	return files.finish(err)
}

func (v *View) dropPin() {
	v.sh.mu.Lock()
	v.sh.pins = slices.DeleteFunc(v.sh.pins, func(p *pin) bool { return p == v.pin })
	v.sh.mu.Unlock()
	v.pin.files.release()
	v.pin = nil
}

// note comes before an effect is applied to the table of elements t.
func (p *pin) note(t *table, e shard.Effect) {
	owner := shard.ElementKey(e.Key).Owner()
	if t == nil || t != p.active || !p.owners[string(owner)] || p.cleared[string(owner)] != nil {
		return
	}
	if e.Kind == shard.ClearElements {
		p.cleared[string(owner)], t.spared = new(t.treeOf(e.Key)), ref(len(t.nodes))
		return
	}
	hash := t.hash(e.Key)
	r := t.find(e.Key, hash, false)
	if r == 0 || r >= p.nodes {
		return
	}
	if p.replaced == nil {
		p.replaced = newTable(t.seed, elementSection)
	}
	if p.replaced.find(e.Key, hash, false) != 0 {
		return
	}
	row := t.present(r)
	old := shard.Effect{Kind: shard.Delete, Key: e.Key, Value: row.Value}
	if row.Exists() {
		old.Kind = shard.Put
	}
	p.replaced.apply(old, uint64(hash), row.Version)
}

// hiderOf returns the hider for one of p's collections.
func (p *pin) hiderOf(key []byte) hider {
	h := p.hider
	h.cleared, h.owner = p.cleared, key
	return h
}

// lookup is table.lookup for the active table as it was.
func (p *pin) lookup(key shard.ElementKey) (_ shard.Row, decided bool) {
	if p.active == nil {
		return shard.Row{}, false
	}
	if row, replaced := p.replaced.decides(string(key)); replaced {
		return row, true
	}
	h := p.hiderOf(key.Owner())
	switch r := h.find(key); {
	case r == 0:
		return shard.Row{}, p.treeOf(elementSection.runOf(key)).erased
	case p.cleared[string(key.Owner())] != nil:
		return p.active.row(r), true
	default:
		return p.active.present(r), true
	}
}

// treeOf returns the tree that has a collection's pinned elements, and perhaps later ones.
func (p *pin) treeOf(collection shard.ElementKey) elementTree {
	if dropped := p.cleared[string(collection.Owner())]; dropped != nil {
		return *dropped
	}
	return p.active.treeOf(collection)
}

// scanPinned is scanPage under the view's pin. It reads the files first, and asks the tables only about the range that
// their page covers. The tables' next rows may lie far ahead, and every page would gather those again.
func (v *View) scanPinned(key []byte, sc *scanner) error {
	v.sh.mu.RLock()
	p, h := v.pin, v.pin.hiderOf(key)
	erased := p.treeOf(sc.tag).erased
	v.sh.mu.RUnlock()
	sc.overlay = v.overlay[:0]
	files, err := v.store.openRange(&shardState{pinned: p.files}, sc)
	if err != nil {
		return err
	}
	stored := *sc
	stored.rows, stored.overlay = v.stored[:0], nil
	if _, erasedBelow := p.frozen.findTag(sc.tag); !erased && !erasedBelow {
		err = stored.offerAll(files)
	}
	err = files.finish(err)
	v.stored = stored.rows
	if stored.full && len(v.stored) > 0 {
		sc.cutAfter(v.stored[len(v.stored)-1].Key)
	}
	v.sh.mu.RLock()
	v.gatherPinned(sc)
	v.gatherUnhidden(sc, &h)
	v.sh.mu.RUnlock()
	if !erased {
		sc.gatherLive(p.frozen, &h)
	}
	slices.SortFunc(sc.overlay, func(a, b shard.Row) int { return sc.compare(a.Key, b.Key) })
	v.overlay = sc.overlay
	sc.finish()
	clear(v.overlay)
	if sc.arena.Outgrown() {
		err = cmp.Or(err, ErrOutgrown)
	}
	return cmp.Or(sc.effort.end(), err)
}

// gatherUnhidden adds those of the files' rows that are in the range, and that no table decides. The caller holds sh.mu.
func (v *View) gatherUnhidden(sc *scanner, h *hider) {
	for _, row := range v.stored {
		if sc.cut != nil && sc.compare(row.Key, sc.cut) > 0 {
			break
		}
		if h.inFrozen(row.Key) || h.active != nil && h.find(row.Key) != 0 {
			sc.gathered++
		} else {
			sc.overlay = append(sc.overlay, row)
		}
	}
	clear(v.stored)
}

// gatherPinned is gatherLive for the active table as it was. Rows that were written since may be many,
// so the page's range is cut short once it has passed some.
func (v *View) gatherPinned(sc *scanner) {
	p, t, tree := v.pin, v.pin.active, v.pin.treeOf(sc.tag)
	live, room := sc.scanRange, sc.room
	live.liveOnly = true
	mostNewer := max(2*room.rows, maxGatheredDeletes)
	t.scan(tree.root, &live, func(r ref) bool {
		row := t.row(r)
		if !row.Exists() || row.Version > v.position {
			sc.gathered++
			if sc.gathered >= mostNewer {
				sc.cutAfter(bytes.Clone(row.Key))
			}
			return sc.gathered < mostNewer
		}
		sc.overlay = append(sc.overlay, sc.arena.keepRow(row))
		return room.spend(&row)
	})
	sc.gatherLive(p.replaced, nil)
}

// cutAfter makes a key the last of the range.
func (sc *scanner) cutAfter(key []byte) {
	sc.cut = key
	if sc.reverse {
		sc.low = key
	} else {
		sc.high = successor(key)
	}
}
