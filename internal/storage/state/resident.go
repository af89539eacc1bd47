package state

import (
	"sync"
	"sync/atomic"
)

// residency divides the memory for indexes and filters among the files. Every read looks into
// each level, and a level is ten times as large as the one above. So a byte is worth most at the top,
// and the lowest level gives way: first its filters, which costs an absent key a block, and
// then its index, which costs each read one block more.
type residency struct {
	budget int64
	begun  atomic.Bool  // Some read has needed a file. Until then nothing is loaded.
	due    atomic.Bool  // A division has been ordered, and has not started.
	mu     sync.Mutex   // Held for a division.
	wanted atomic.Int64 // The bytes that would hold everything, as of the last one.
}

// IndexMemory returns the bytes that the files' indexes and filters would take, and the most that they get.
func (s *Store) IndexMemory() (wanted, budget int64) {
	return s.disk.residency.wanted.Load(), s.disk.residency.budget
}

func (d *disk) beginAllotting() {
	if !d.residency.begun.Swap(true) {
		d.allotSoon()
	}
}

func (d *disk) allotSoon() {
	if r := &d.residency; r.begun.Load() && !r.due.Swap(true) {
		go d.allot()
	}
}

// allot divides the memory anew. It gives way to a later call, so that it keeps no file from being removed.
// An error reaches the owner by itself.
func (d *disk) allot() {
	r := &d.residency
	r.mu.Lock()
	defer r.mu.Unlock()
	r.due.Store(false)
	set, err := d.acquire(nil)
	if err != nil {
		return
	}
	defer set.release()
	d.waiting(true)
	defer d.waiting(false)
	var division division
	for _, f := range set.files {
		o, err := f.open(true)
		if err != nil || r.due.Load() || d.err() != nil {
			return
		}
		division.wanted += o.bytes
	}
	division.left = r.budget - division.wanted
	upper, lowest := set.files[:set.upper], set.files[set.upper:]
	division.filters(upper)
	division.indexes(upper)
	division.indexes(lowest)
	division.filters(lowest)
	r.wanted.Store(division.wanted)
	for _, f := range division.unread {
		if r.due.Load() || d.err() != nil {
			return
		}
		o := f.outline.Load()
		if filter, err := f.readBlock(o.filterAt); err == nil {
			o.filter.Store(newResidentFilter(filter))
		} else {
			_ = f.fail(err)
		}
	}
}

// division hands out memory until none is left, and takes it from the files that come after.
type division struct {
	left, wanted int64
	unread       []*storedFile // Those whose filters have got room.
}

func (v *division) grants(bytes int64) bool {
	v.left, v.wanted = v.left-bytes, v.wanted+bytes
	return v.left >= 0
}

func (v *division) filters(files []*storedFile) {
	for _, f := range files {
		if o := f.outline.Load(); !v.grants(int64(o.filterAt.Length)) {
			o.filter.Store(nil)
		} else if o.filter.Load() == nil && o.filterAt.Length > 0 {
			v.unread = append(v.unread, f)
		}
	}
}

func (v *division) indexes(files []*storedFile) {
	for _, f := range files {
		o := f.outline.Load()
		if granted := v.grants(o.indexBytes); o.resident.Swap(granted) && !granted {
			for i := range o.chapters {
				o.chapters[i].index.Store(nil)
			}
		}
	}
}
