package writes

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// bucketSpan is the log time that one bucket of receipts covers.
	bucketSpan = shard.RequestMemory / 6
	// serialMask covers the bits in which the ids of one run differ. It bounds a search.
	serialMask = 1<<12 - 1
)

// receipts indexes the applied writes of the last shard.RequestMemory by request
// id (W2). Buckets hold no pointers, so the collector skips them, and they are
// dropped whole.
//
// A client counts its ids upward in their first bytes. Ids that differ only in
// the lowest bits therefore form a run, stored as differences, in about six bytes
// each. Any other id is a run of its own, in about forty.
type receipts struct {
	buckets []bucket
	// When the last receipt was added, and its own time.
	addedAt  shard.Instant
	loggedAt shard.LogTime
	// older has the ids that the buckets lack, until the whole index takes this one's place. See index.go.
	older sieve
	// lapses is for the receipts that hold data.
	lapses lapses
	// unanswered has the outcomes that may go before their ids. The buckets have shard.Dropped in their place.
	unanswered unanswered
}

type bucket struct {
	start shard.LogTime
	first shard.Position
	runs  runTable
	// A record is its outcome, and the way back to the run's previous receipt.
	records []byte
	watches openWatches
}

// run is the newest receipt of a run.
type run struct {
	key      shard.RequestID // Its ids, without their serials.
	position uint32          // From the bucket's first.
	offset   uint32
	serial   int16
	highest  int16 // Of all its serials. A new request is above it, and needs no search.
}

func splitID(id shard.RequestID) (shard.RequestID, int16) {
	low := binary.LittleEndian.Uint16(id[:])
	binary.LittleEndian.PutUint16(id[:], low&^serialMask)
	return id, int16(low & serialMask)
}

// add returns about how much more memory the index then takes, which may be less than none.
func (r *receipts) add(receipt shard.Receipt, now shard.Instant) int {
	r.lapses.pass(receipt.Time)
	if receipt.Request == (shard.RequestID{}) {
		return 0
	}
	if receipt.Outcome.HoldsData() {
		r.lapses.add(receipt.Time + shard.RequestMemory)
	}
	r.addedAt, r.loggedAt = now, receipt.Time
	b := r.bucketFor(receipt)
	if mark, ok := receipt.Request.Mark(); ok {
		defer r.noteMark(mark) // An empty bucket cannot be searched.
	}
	before := r.unanswered.bytes
	if r.unanswered.add(&receipt) {
		receipt.Outcome = shard.Dropped
	}
	return b.add(&receipt) + r.unanswered.bytes - before
}

func (b *bucket) add(receipt *shard.Receipt) (bytes int) {
	key, serial := splitID(receipt.Request)
	newest, continues := b.runs.put(key)
	last := *newest
	next := run{
		key: key, position: uint32(receipt.Position - b.first), offset: uint32(len(b.records)),
		serial: serial, highest: max(serial, last.highest),
	}
	*newest = next
	b.records = append(binary.AppendUvarint(b.records, uint64(len(receipt.Outcome))), receipt.Outcome...)
	if !continues {
		b.records = append(b.records, 0)
		return len(b.records) - int(next.offset) + runBytes
	}
	b.records = binary.AppendUvarint(b.records, uint64(next.offset-last.offset))
	b.records = binary.AppendUvarint(b.records, uint64(next.position-last.position))
	b.records = binary.AppendVarint(b.records, int64(next.serial-last.serial))
	return len(b.records) - int(next.offset)
}

// bucketFor returns the last bucket, or a new one if a receipt does not fit there.
func (r *receipts) bucketFor(receipt shard.Receipt) *bucket {
	if n := len(r.buckets); n > 0 {
		b := &r.buckets[n-1]
		if receipt.Time < b.start+bucketSpan && receipt.Position-b.first <= math.MaxUint32 && !b.runs.full() {
			return b
		}
		b.runs.trim()
		b.records = slices.Clone(b.records)
	}
	r.forget(receipt.Time)
	r.buckets = append(r.buckets, bucket{start: receipt.Time, first: receipt.Position})
	return &r.buckets[len(r.buckets)-1]
}

func (r *receipts) forget(now shard.LogTime) {
	before := len(r.buckets)
	r.buckets = slices.DeleteFunc(r.buckets, func(b bucket) bool { return now > b.end() })
	if len(r.buckets) == 0 {
		r.unanswered = unanswered{}
	} else if len(r.buckets) < before {
		r.unanswered.forgetBefore(r.buckets[0].first)
	}
}

// age drops what has grown old on a shard that takes no writes, whose log time
// stands still. It returns the bytes that are left.
func (r *receipts) age(now shard.Instant) (bytes int) {
	if len(r.buckets) > 0 && r.logTime(now) > r.buckets[0].end() {
		r.forget(r.logTime(now))
	}
	for i := range r.buckets {
		bytes += r.buckets[i].bytes()
	}
	return bytes + r.older.bytes() + r.unanswered.bytes
}

// foresee adds the buckets to the spans in which they will be dropped. It comes after age.
func (r *receipts) foresee(now shard.Instant, to *releases) {
	logTime := r.logTime(now)
	for i := range r.buckets {
		b := &r.buckets[i]
		to[min(int((b.end()-logTime)/bucketSpan), lifeSpans-1)] += b.bytes()
	}
}

// logTime goes on from the last receipt's by the node's clock.
func (r *receipts) logTime(now shard.Instant) shard.LogTime {
	return r.loggedAt + shard.LogTime(now.Sub(r.addedAt)/time.Millisecond)
}

// end returns the last time at which any of the bucket's receipts may be needed.
func (b *bucket) end() shard.LogTime { return b.start + bucketSpan + shard.RequestMemory }

func (b *bucket) bytes() int { return b.runs.bytes() + cap(b.records) + len(b.watches)*openWatchBytes }

// find returns a request's position and outcome, or the zero Receipt.
func (r *receipts) find(id shard.RequestID) shard.Receipt {
	key, serial := splitID(id)
	hash := hashOf(key)
	for i := range slices.Backward(r.buckets) {
		b := &r.buckets[i]
		at, more := b.runs.get(key, hash)
		for more = more && serial <= at.highest; more; {
			length, n := binary.Uvarint(b.records[at.offset:])
			record := b.records[int(at.offset)+n:]
			if at.serial == serial {
				found := shard.Receipt{Position: b.first + shard.Position(at.position), Outcome: record[:length]}
				if found.Outcome.IsDropped() {
					found.Outcome = r.unanswered.find(id.Sender(), found.Position)
				}
				return found
			}
			more = at.stepBack(record[length:])
		}
	}
	return shard.Receipt{}
}

// counted reports that a new id continues a run. A program counts such ids, and
// uses none twice. The ids that callers choose are hashes, and form no runs.
func (r *receipts) counted(id shard.RequestID) bool {
	key, _ := splitID(id)
	hash := hashOf(key)
	return slices.ContainsFunc(r.buckets, func(b bucket) bool {
		_, found := b.runs.get(key, hash)
		return found
	})
}

// stepBack moves to the run's previous receipt, if there is one.
func (r *run) stepBack(way []byte) bool {
	offset, n := binary.Uvarint(way)
	if offset == 0 {
		return false
	}
	position, m := binary.Uvarint(way[n:])
	serial, _ := binary.Varint(way[n+m:])
	r.offset, r.position, r.serial = r.offset-uint32(offset), r.position-uint32(position), r.serial-int16(serial)
	return true
}
