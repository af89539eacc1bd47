package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// pin keeps the elements of a View as they were at one position. Files and the frozen table never
// change. The active table does, so Apply leaves each pin the rows that it replaces there. The
// shard's lock guards a pin.
type pin struct {
	hider
	files        *fileSet
	disk         diskView
	owners       map[string]bool      // The keys of its collections.
	replaced     map[string]shard.Row // By element key.
	cleared      map[string]*pin      // By the key of a collection: a pin with a copy of what the active table had of it.
	rescuedBytes int64
	void         bool // One was cleared of which that had too much.
}

// setPin moves the view to the present, and pins that.
func (v *View) setPin() error {
	s, sh := v.store, v.sh
	p := &pin{owners: make(map[string]bool), replaced: make(map[string]shard.Row), cleared: make(map[string]*pin)}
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
		if v.heads[i].Version == onDisk {
			v.heads[i], err = s.fromDisk(sh, p.disk, files, v.heads[i].Key, v.arena)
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
	if t == nil || t != p.active || p.void || !p.owners[string(owner)] || p.of(owner) != p {
		return
	}
	if e.Kind == shard.ClearElements {
		p.rescue(e.Key)
		return
	}
	if _, noted := p.replaced[string(e.Key)]; noted {
		return
	}
	if r := t.find(e.Key, t.hash(e.Key), false); r != 0 && r < p.nodes {
		row := t.present(r)
		row.Value = bytes.Clone(row.Value)
		p.replaced[string(e.Key)] = row
	}
}

// maxRescuedBytes bounds what a pin copies, within Apply, of the collections that are cleared.
const maxRescuedBytes = shard.MaxBatchBytes

// rescue copies what the active table had of a collection, which it is about to drop.
func (p *pin) rescue(collection shard.ElementKey) {
	t, own := p.active, &table{seed: p.active.seed, elements: newTable(p.active.seed, elementSection)}
	tag, erased := t.findTag(collection)
	if erased {
		own.applyToElements(shard.Effect{Kind: shard.ClearElements, Key: collection}, 0)
	}
	p.void = !t.scan(t.root(tag), new(newScanRange(shard.Range{Prefix: collection})), func(r ref) bool {
		if row, _ := p.before(t.key(r), t.row(r)); row.Exists() {
			own.applyToElements(shard.Effect{Kind: shard.PutElement, Key: t.key(r), Value: row.Value}, row.Version)
		} else if r < p.nodes {
			own.applyToElements(shard.Effect{Kind: shard.DeleteElement, Key: t.key(r)}, 0)
		}
		return p.rescuedBytes+own.size() <= maxRescuedBytes
	})
	p.rescuedBytes += own.size()
	p.cleared[string(collection.Owner())] = &pin{
		hider: hider{sh: p.sh, active: own.elements, frozen: p.frozen, nodes: ref(len(own.elements.nodes))}, files: p.files,
	}
}

// of returns the pin that holds one of p's collections.
func (p *pin) of(key []byte) *pin { return cmp.Or(p.cleared[string(key)], p) }

// before takes what the active table now says of an element, and returns what it said then.
func (p *pin) before(key []byte, now shard.Row) (_ shard.Row, decided bool) {
	if row, replaced := p.replaced[string(key)]; replaced {
		return row, true
	}
	if p.active.find(key, p.active.hash(key), false) < p.nodes {
		return now, true
	}
	_, erased := p.active.findTag(elementSection.runOf(key))
	return shard.Row{}, erased
}

// scanPinned is scanPage under the view's pin.
func (v *View) scanPinned(key []byte, sc *scanner) error {
	v.sh.mu.RLock()
	p := v.pin.of(key)
	erased := v.gatherPinned(p, sc)
	v.sh.mu.RUnlock()
	files, err := v.store.openRange(&shardState{pinned: p.files}, sc)
	if err != nil {
		return err
	}
	erased = erased || sc.gatherLive(p.frozen, &p.hider)
	if slices.SortFunc(sc.overlay, func(a, b shard.Row) int { return sc.compare(a.Key, b.Key) }); !erased {
		err = sc.offerUnhidden(files, &p.hider)
	}
	if sc.finish(); sc.arena.Outgrown() {
		err = cmp.Or(err, ErrOutgrown)
	}
	return cmp.Or(files.finish(err), sc.effort.end())
}

// gatherPinned is gatherLive for the active table as it was.
func (v *View) gatherPinned(p *pin, sc *scanner) (erased bool) {
	t := p.active
	tag, erased := t.findTag(sc.tag)
	if tag == 0 {
		return false
	}
	live, room := sc.scanRange, sc.room
	live.liveOnly = true
	t.scan(t.root(tag), &live, func(r ref) bool {
		row := t.row(r)
		if !row.Exists() || row.Version > v.position {
			return true
		}
		sc.overlay = append(sc.overlay, sc.arena.keepRow(row))
		return room.spend(row)
	})
	for _, row := range p.replaced {
		if row.Exists() && bytes.Compare(sc.low, row.Key) <= 0 && bytes.Compare(row.Key, sc.high) < 0 {
			sc.overlay = append(sc.overlay, row)
		}
	}
	return erased
}
