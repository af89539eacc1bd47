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
	files    *fileSet
	disk     diskView
	owners   map[string]bool      // The keys of its collections.
	replaced map[string]shard.Row // By element key.
	void     bool                 // One of its collections has been cleared.
}

// setPin moves the view to the present, and pins that.
func (v *View) setPin() error {
	s, sh := v.store, v.sh
	p := &pin{owners: make(map[string]bool), replaced: make(map[string]shard.Row)}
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
	if t == nil || t != p.active || !p.owners[string(shard.ElementKey(e.Key).Owner())] {
		return
	}
	p.void = p.void || e.Kind == shard.ClearElements
	if _, noted := p.replaced[string(e.Key)]; noted {
		return
	}
	if r := t.find(e.Key, t.hash(e.Key), false); r != 0 && r < p.nodes {
		row := t.present(r)
		row.Value = bytes.Clone(row.Value)
		p.replaced[string(e.Key)] = row
	}
}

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
func (v *View) scanPinned(sc *scanner) error {
	p := v.pin
	v.sh.mu.RLock()
	erased := v.gatherPinned(sc)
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
func (v *View) gatherPinned(sc *scanner) (erased bool) {
	t := v.pin.active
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
	for _, row := range v.pin.replaced {
		if row.Exists() && bytes.Compare(sc.low, row.Key) <= 0 && bytes.Compare(row.Key, sc.high) < 0 {
			sc.overlay = append(sc.overlay, row)
		}
	}
	return erased
}
