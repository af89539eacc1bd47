package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/cascade-kv/cascade/internal/sys/seqlock"
)

// cacheSpace separates cached values that have the same key. A space is never
// reused, so dropping one invalidates all its values at once.
type cacheSpace uint64

const (
	cacheStripes      = 8
	bytesPerCacheSlot = 128       // The mean record for which the index is sized.
	maxCachedBytes    = 1<<16 - 1 // Larger values are left to the block cache.
	recordHeaderBytes = 14        // space:8 keyLength:2 valueLength:2 room:2
	slotOffsetBits    = 48
	slotOffsetMask    = 1<<slotOffsetBits - 1
	usedSlot          = 1 << 63 // In every fingerprint, so that none matches an empty slot.
)

// bucket is one cache line of slots: a fingerprint, then a record's offset. It
// holds a fingerprint at most once, so an outdated record can never be found.
type bucket [8]uint64

// cache keeps values in rings, where the newest overwrite the oldest. It is
// mapped outside the Go heap: pages cost nothing until they are touched, and the
// collector neither scans them nor lets garbage grow in proportion to them.
type cache struct {
	stripes [cacheStripes]stripe
	mapping []byte           // Readers take no lock, so it stays mapped for as long as the cache can be reached.
	waiting func(begun bool) // See Options.Waiting.
}

type stripe struct {
	changes seqlock.Count // Of index, ring and head, for those who read without mu.
	head    atomic.Uint64 // The next record's offset. It only rises, and wraps onto ring.
	index   []bucket
	ring    []byte

	mu     sync.Mutex
	closed bool
	// untouched is the end of ring, whose huge pages nobody has asked for yet.
	untouched []byte
	small     []byte   // The index and the start of ring, until they get huge pages too.
	_         [64]byte // Keeps neighbours' counts off this cache line.
}

// cacheKey names a cached value.
type cacheKey struct {
	space cacheSpace
	key   []byte
	hash  uint64 // Of key alone, so that its record can be fetched before its space is known.
}

func newCache(size int64, waiting func(begun bool)) (*cache, error) {
	const bucketBytes = int(unsafe.Sizeof(bucket{}))
	each := int(size) / cacheStripes / bucketBytes * bucketBytes
	mapping, err := unix.Mmap(-1, 0, each*cacheStripes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("reserve %d bytes for the row cache: %w", size, err)
	}
	c := &cache{mapping: mapping, waiting: waiting}
	runtime.AddCleanup(c, func(mapping []byte) { _ = unix.Munmap(mapping) }, mapping)
	buckets := each / bytesPerCacheSlot / len(bucket{})
	for i := range c.stripes {
		own, s := mapping[i*each:(i+1)*each], &c.stripes[i]
		s.index = unsafe.Slice((*bucket)(unsafe.Pointer(&own[0])), buckets)
		s.ring = own[buckets*bucketBytes:]
		s.untouched = adviseHugePages(s.ring)
		s.small = own[:min(len(own), len(own)-len(s.untouched)+hugePageBytes)]
		s.head.Store(uint64(len(s.ring))) // Above an empty slot's offset, so that one is replaced first.
	}
	return c, nil
}

// close gives the cache's memory back. Every lookup misses from then on.
func (c *cache) close() error {
	for i := range c.stripes {
		s := &c.stripes[i]
		s.mu.Lock()
		s.closed = true
		s.changes.Begin()
		s.mu.Unlock()
	}
	defer runtime.KeepAlive(c)
	return unix.Madvise(c.mapping, unix.MADV_DONTNEED)
}

func (c *cache) stripe(hash uint64) (*stripe, uint64) {
	return &c.stripes[hash>>32%cacheStripes], hash | usedSlot
}

func (s *stripe) bucket(hash uint64) *bucket {
	return &s.index[uint64(uint32(hash))*uint64(len(s.index))>>32]
}

// slot returns the slot with hash's fingerprint, or else the one to replace.
func (s *stripe) slot(hash uint64) *uint64 {
	b := s.bucket(hash)
	oldest := &b[0]
	for i := range b {
		if b[i]>>slotOffsetBits == hash>>slotOffsetBits {
			return &b[i]
		}
		if b[i]&slotOffsetMask < *oldest&slotOffsetMask {
			oldest = &b[i]
		}
	}
	return oldest
}

// age returns how many bytes were written since slot's record began.
func (s *stripe) age(slot uint64) uint64 { return (s.head.Load() - slot) & slotOffsetMask }

// aging reports that a record of this age is about to be overwritten.
func (s *stripe) aging(age uint64) bool { return age > uint64(len(s.ring))/4*3 }

// record is a header, a key, and room for a value.
type record []byte

func (r record) field(at int) int { return int(binary.LittleEndian.Uint16(r[at:])) }

func (r record) key() []byte { return r[recordHeaderBytes:][:r.field(8)] }

// value has the record's room as its capacity.
func (r record) value() []byte { return r[recordHeaderBytes+r.field(8):][:r.field(10):r.field(12)] }

// set replaces the value with head and body, which must fit.
func (r record) set(head, body []byte) {
	binary.LittleEndian.PutUint16(r[10:], uint16(len(head)+len(body)))
	value := r.value()
	copy(value[copy(value, head):], body)
}

// record returns k's record in the ring, or nil if slot does not lead to it.
func (s *stripe) record(slot, hash uint64, k cacheKey) record {
	if slot>>slotOffsetBits != hash>>slotOffsetBits || s.age(slot) > uint64(len(s.ring)) {
		return nil
	}
	r := record(s.ring[(s.head.Load()-s.age(slot))%uint64(len(s.ring)):])
	if cacheSpace(binary.LittleEndian.Uint64(r)) != k.space || !bytes.Equal(r.key(), k.key) {
		return nil
	}
	return r
}

// write adds a record to the ring, and returns the slot that leads to it.
func (s *stripe) write(hash uint64, k cacheKey, head, body []byte, room int) uint64 {
	size, ring := uint64(recordHeaderBytes+len(k.key)+room), uint64(len(s.ring))
	if size > min(maxCachedBytes, ring/8) {
		return 0
	}
	at := s.head.Load()
	if left := ring - at%ring; left < size {
		at += left
	}
	r := record(s.ring[at%ring:])
	binary.LittleEndian.PutUint64(r, uint64(k.space))
	binary.LittleEndian.PutUint16(r[8:], uint16(len(k.key)))
	binary.LittleEndian.PutUint16(r[12:], uint16(room))
	copy(r.key(), k.key)
	r.set(head, body)
	s.head.Store(at + size)
	return hash&^slotOffsetMask | at&slotOffsetMask
}

// get copies k's value into the arena.
func (c *cache) get(k cacheKey, arena *Arena) ([]byte, bool) {
	s, hash := c.stripe(k.hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	slot, r := s.find(hash, k)
	if r == nil {
		return nil, false
	}
	value := arena.keep(r.value())
	s.renew(slot, hash, k, value, r)
	return value, true
}

// appendValue appends k's value to dst, if it is cached and has at most maxBytes.
func (c *cache) appendValue(dst []byte, k cacheKey, maxBytes int) []byte {
	s, hash := c.stripe(k.hash)
	s.mu.Lock()
	if slot, r := s.find(hash, k); r != nil && len(r.value()) <= maxBytes {
		start := len(dst)
		dst = append(dst, r.value()...)
		s.renew(slot, hash, k, dst[start:], r)
	}
	s.mu.Unlock()
	return dst
}

// find returns k's record and its slot, or nil. It needs mu.
func (s *stripe) find(hash uint64, k cacheKey) (*uint64, record) {
	if !s.closed {
		b := s.bucket(hash)
		for i := range b {
			if b[i]>>slotOffsetBits == hash>>slotOffsetBits {
				return &b[i], s.record(b[i], hash, k)
			}
		}
	}
	return nil, nil
}

// renew writes a record that is in use again, from a copy of its value, if it is about to be overwritten.
func (s *stripe) renew(slot *uint64, hash uint64, k cacheKey, value []byte, r record) {
	if s.aging(s.age(*slot)) {
		s.changes.Begin()
		*slot = s.write(hash, k, nil, value, cap(r.value()))
		s.changes.End()
	}
}

// tryRenew is renew for a reader who holds no lock, and does not wait for one.
func (s *stripe) tryRenew(hash uint64, k cacheKey) {
	if !s.mu.TryLock() {
		return
	}
	defer s.mu.Unlock()
	if slot, r := s.find(hash, k); r != nil {
		var small [512]byte
		s.renew(slot, hash, k, append(small[:0], r.value()...), r)
	}
}

// put replaces k's value with head and body together, in place if they fit. A new
// record gets spare bytes to grow by. A value that is too large to keep still drops
// the old one.
func (c *cache) put(k cacheKey, head, body []byte, spare int) {
	s, hash := c.stripe(k.hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return
	}
	s.changes.Begin()
	defer s.changes.End()
	slot, size := s.slot(hash), len(head)+len(body)
	if r := s.record(*slot, hash, k); r != nil && size <= cap(r.value()) {
		r.set(head, body)
	} else {
		*slot = s.write(hash, k, head, body, size+spare)
		c.populateAhead(s)
	}
}

// full reports that a new record for k would overwrite an older one.
func (c *cache) full(k cacheKey) bool {
	s, _ := c.stripe(k.hash)
	return s.head.Load() > 2*uint64(len(s.ring))
}

// mayHave reports false only if k has no value.
func (c *cache) mayHave(k cacheKey) bool {
	s, hash := c.stripe(k.hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.closed && *s.slot(hash)>>slotOffsetBits == hash>>slotOffsetBits
}

// remove drops k's value.
func (c *cache) remove(k cacheKey) {
	s, hash := c.stripe(k.hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return
	}
	if slot := s.slot(hash); *slot>>slotOffsetBits == hash>>slotOffsetBits {
		s.changes.Begin()
		*slot = 0
		s.changes.End()
	}
}
