// Package meter measures one node's traffic for operators, at almost no cost to
// that traffic. It has no goroutine and no timer.
package meter

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// ReadSample is how many reads each measured one stands for.
	ReadSample = 64
	// spread is 2^64 over the golden ratio, which scatters numbers that differ a little.
	spread = 0x9e3779b97f4a7c15
	// Every write is counted, and the keys of one in writeSample are looked at.
	writeSample = 4
	// maxLooks bounds the keys of one request that are looked at.
	maxLooks = 16
)

// Meter counts a node's reads and writes. It is safe for concurrent use.
type Meter struct {
	ReadLatency, WriteLatency Latencies
	CommandLatency            Latencies // See Answered.

	shards       []load        // By shard.
	failed, shed atomic.Uint64 // See WriteFailed.
	hot          hotKeys
	watchedUntil atomic.Int64 // A shard.Instant.
	slowUntil    atomic.Int64 // Likewise.

	mu      sync.Mutex
	opening totals // Of the period that is being filled.
	closed  wire.Traffic
}

type load struct{ reads, writes atomic.Uint64 }

// New returns a meter for a cluster with this many shards.
func New(shards int) *Meter { return &Meter{shards: make([]load, shards)} }

// Read notes a Get or Scan that has just been served. Most calls touch no clock
// and no shared memory.
func (m *Meter) Read(req *wire.Request, arrival shard.Instant) {
	if samples := samplesOf(max(1, len(req.Keys)), ReadSample, lotOf(req, arrival)); samples > 0 {
		m.sampleRead(req, samples, arrival, clock.Now())
	}
}

// ReadDrawn notes the read of one key that has just been served, and that its caller has drawn from ReadSample.
func (m *Meter) ReadDrawn(key shard.Key, arrival shard.Instant) {
	m.sampleRead(&wire.Request{Verb: wire.Get, Shard: key.Shard, Keys: [][]byte{key.Key}}, 1, arrival, clock.Now())
}

// lotOf draws a lot from the nanoseconds of the frame's arrival, and from what
// tells the frame's reads apart. A counter would be shared by all cores, or beat
// with a periodic load, and math/rand costs more than all the rest.
func lotOf(req *wire.Request, arrival shard.Instant) uint32 {
	lot := (uint64(arrival) + uint64(req.Call)<<32 + uint64(req.Shard)<<16) * spread
	return uint32((lot ^ lot>>32) * spread >> 32)
}

// samplesOf takes one in so many of a request's keys, and leaves only the remainder to the lot.
// A request may be a whole pipeline, so one lot for all of it would count all or nothing.
func samplesOf(keys, oneIn int, lot uint32) int {
	return (keys + int(uint64(lot)*uint64(oneIn)>>32)) / oneIn
}

// eachSample calls look for up to maxLooks evenly spaced keys, with the number of keys that each stands for.
func eachSample(keys, samples, oneIn int, look func(i int, weight uint64)) {
	looks, first := min(samples, maxLooks), rand.IntN(keys)
	for i := range looks {
		look((first+i*keys/looks)%keys, uint64(samples*oneIn/looks))
	}
}

func (m *Meter) sampleRead(req *wire.Request, samples int, arrival, now shard.Instant) {
	reads := uint64(samples * ReadSample)
	m.ReadLatency.add(now.Sub(arrival), reads)
	m.Waited(now.Sub(arrival), now)
	m.shards[req.Shard].reads.Add(reads)
	switch {
	case !m.watched(now):
	case req.Verb == wire.Get:
		eachSample(len(req.Keys), samples, ReadSample, func(i int, weight uint64) {
			m.hot.add(wire.HotKey{Shard: req.Shard, Key: req.Keys[i], Reads: weight})
		})
	case req.Verb != wire.List:
		m.hot.add(wire.HotKey{Shard: req.Shard, Key: req.Range.Prefix, Reads: reads})
	}
}

// Reread notes a read of a key in a transaction that no copy has counted.
func (m *Meter) Reread(key shard.Key) {
	m.shards[key.Shard].reads.Add(1)
	m.hot.add(wire.HotKey{Shard: key.Shard, Key: key.Key, Reads: 1})
}

// KeysOf returns how many writes a request counts as. It is one for each key that it
// may change, because a node merges its Redis clients' commands into shared requests.
func KeysOf(w *shard.Write) (keys uint64) {
	for i := range w.Ops {
		if kind := w.Ops[i].Kind; kind != shard.OpCheck && kind != shard.OpRead {
			keys++
		}
	}
	return keys
}

// Wrote notes a write that a primary has just answered, and that has changed some keys.
func (m *Meter) Wrote(id shard.ID, keys uint64, took time.Duration) {
	m.WriteLatency.add(took, keys)
	m.shards[id].writes.Add(keys)
}

// WriteFailed notes how an attempt to write has ended. It counts only the errors of the cluster, and not those of a caller.
func (m *Meter) WriteFailed(code wire.Code) {
	switch code {
	case wire.Overloaded:
		m.shed.Add(1)
	case wire.Unavailable, wire.Unknown:
		m.failed.Add(1)
	default:
	}
}

// WriteFailures returns those counts.
func (m *Meter) WriteFailures() (failed, shed uint64) { return m.failed.Load(), m.shed.Load() }

// Writes returns the keys written so far.
func (m *Meter) Writes() (keys uint64) {
	for id := range m.shards {
		keys += m.shards[id].writes.Load()
	}
	return keys
}

// Watched reports that somebody has lately asked for the traffic.
func (m *Meter) Watched() bool { return m.watched(clock.Now()) }

func (m *Meter) watched(now shard.Instant) bool { return now < shard.Instant(m.watchedUntil.Load()) }

// Usage is what the node counts by itself, since it started.
type Usage struct {
	CPU     time.Duration
	Refused uint64
}

// totals are the counts at one moment.
type totals struct {
	Usage
	at                        shard.Instant
	failed, shed              uint64
	reads, writes             []uint64
	readLatency, writeLatency Histogram
}

// Traffic returns the latest period, which ends now unless one just did. After a
// time without calls it only starts a period, and returns the zero Traffic.
func (m *Meter) Traffic(now shard.Instant, usage Usage) wire.Traffic {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now.Sub(m.opening.at) < minPeriod {
		return m.closed
	}
	from, to, hot := m.opening, m.totals(now, usage), m.hot.take()
	m.opening, m.closed = to, wire.Traffic{}
	if m.watched(now) {
		m.closed = to.since(from)
		m.closed.HotKeys = hot
	}
	m.watchedUntil.Store(int64(now.Add(WatchedFor)))
	return m.closed
}

func (m *Meter) totals(now shard.Instant, usage Usage) totals {
	t := totals{
		Usage: usage, at: now, reads: make([]uint64, len(m.shards)), writes: make([]uint64, len(m.shards)),
		readLatency: m.ReadLatency.Histogram(), writeLatency: m.WriteLatency.Histogram(),
	}
	t.failed, t.shed = m.WriteFailures()
	for id := range m.shards {
		t.reads[id], t.writes[id] = m.shards[id].reads.Load(), m.shards[id].writes.Load()
	}
	return t
}

func (t totals) since(from totals) wire.Traffic {
	traffic := wire.Traffic{
		Period: t.at.Sub(from.at), CPU: t.CPU - from.CPU, Refused: t.Refused - from.Refused, Failed: t.failed - from.failed, Shed: t.shed - from.shed,
		ReadLatency: t.readLatency.Since(from.readLatency), WriteLatency: t.writeLatency.Since(from.writeLatency),
	}
	for id := range t.reads {
		if reads, writes := t.reads[id]-from.reads[id], t.writes[id]-from.writes[id]; reads+writes > 0 {
			traffic.Shards = append(traffic.Shards, shard.ID(id))
			traffic.Reads, traffic.Writes = append(traffic.Reads, reads), append(traffic.Writes, writes)
		}
	}
	return traffic
}
