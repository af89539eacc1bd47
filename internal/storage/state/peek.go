package state

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"unsafe"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/prefetch"
	"github.com/cascade-kv/cascade/internal/sys/seqlock"
)

// This file reads the row cache with no lock, and so with no store to shared memory. It never waits.
// A reader notes the counts of the shard and the stripe, copies the value to where it is needed, and keeps
// the copy only if neither count has moved. The rings are not in Go's heap, so no write to them is a data race to Go.

// WarmProbes is a good number of probes to warm at once. It is about as many rows as a processor's first cache holds.
const WarmProbes = warmBatch

// rowsAhead is how many rows are on their way while one is read. Asking for more at once would only stall the processor.
const rowsAhead = 6

// Probe is one lookup in the row cache. The caller sets Shard and Key, and calls Warm, Peek and Still in that order.
type Probe struct {
	Shard shard.ID
	// Row has the Key. Peek sets the rest. Value is the cache's own memory, and may change at any time:
	// copy it, and look at the copy only once Still has reported true.
	shard.Row
	Position shard.Position // That the row reflects.

	hash                  uint64
	sh                    *shardState
	stripe                *stripe
	space                 cacheSpace
	shardMark, stripeMark seqlock.Mark
	ahead                 *Probe // The one whose row is fetched while this one is read, or nil.
	aging                 bool   // The record is about to be overwritten.
}

// Warm prepares probes for Peek, and has the processor fetch their rows side by side.
func (s *Store) Warm(probes []Probe) {
	for i := range probes {
		p := &probes[i]
		p.stripe, p.hash = s.cache.stripe(maphash.Bytes(s.seed, p.Key))
		prefetch.Object(p.stripe.bucket(p.hash))
		p.sh = s.shard(p.Shard)
		prefetch.Object((*published)(unsafe.Pointer(p.sh))) // Taking the field's address would load from it, to check for nil.
	}
	for i := range probes {
		p := &probes[i]
		if i < rowsAhead {
			p.stripe.warm(p.hash)
		}
		p.ahead = nil
		if i+rowsAhead < len(probes) {
			p.ahead = &probes[i+rowsAhead]
		}
	}
}

// Peek finds a probe's row, which may be an absent one. If it reports false, only Get can tell.
func (p *Probe) Peek() bool {
	published := &p.sh.published
	p.shardMark = published.changes.Mark()
	p.Position, p.space = shard.Position(published.position.Load()), cacheSpace(published.rows.Load())
	stored := p.stored()
	if stored == nil {
		return false
	}
	r := reader{rest: stored}
	r.row(&p.Row)
	return !r.failed
}

// stored returns the value of the probe's record, or nil.
func (p *Probe) stored() []byte {
	if next := p.ahead; next != nil {
		next.stripe.warm(next.hash)
	}
	s := p.stripe
	p.stripeMark = s.changes.Mark()
	if p.space == noSpace || p.shardMark.Changing() || p.stripeMark.Changing() {
		return nil
	}
	for _, slot := range s.bucket(p.hash) {
		if slot>>slotOffsetBits != p.hash>>slotOffsetBits {
			continue
		}
		head, size := s.head.Load(), uint64(len(s.ring))
		age := (head - slot) & slotOffsetMask
		r := record(s.ring[(head-age)%size:])
		if age > size || len(r) < recordHeaderBytes {
			return nil
		}
		keyEnd := recordHeaderBytes + r.field(8)
		end := keyEnd + r.field(10)
		if end > len(r) || cacheSpace(binary.LittleEndian.Uint64(r)) != p.space || !bytes.Equal(r[recordHeaderBytes:keyEnd], p.Key) {
			return nil
		}
		p.aging = s.aging(age)
		return r[keyEnd:end:end]
	}
	return nil
}

// Still reports that all which has been read of a probe since Peek found it belongs together.
func (p *Probe) Still() bool {
	still := p.stripe.changes.Unchanged(p.stripeMark) && p.sh.published.changes.Unchanged(p.shardMark)
	if still && p.aging {
		p.stripe.tryRenew(p.hash, cacheKey{p.space, p.Key, p.hash})
	}
	return still
}

// AskAhead has the kernel start to read the rows of those probes that the cache lacks, if reads have lately met the device.
func (s *Store) AskAhead(probes []Probe) {
	if len(probes) < 2 || !s.Cold(clock.Now()) {
		return
	}
	keys := make([]shard.Key, len(probes))
	for i := range probes {
		keys[i] = shard.Key{Shard: probes[i].Shard, Key: probes[i].Key}
	}
	s.askAhead(keys)
}
