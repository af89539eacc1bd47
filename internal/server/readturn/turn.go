// Package readturn serves a turn's quick reads from the row cache, for Redis and Go clients alike. It takes no lock and never waits.
//
// The read rule (R1) asks for a proof, and then for rows that are no older than it. So a turn notes each shard's proof
// before it first reads a row of that shard, copies rows straight into replies, and judges the noted proofs last. A ping (R6)
// can be away meanwhile. A turn only succeeds: a read that it misses or does not find fresh starts again on the general path.
package readturn

import (
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/sys/prefetch"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Proof is what a copy says of itself. The zero Proof serves no read.
type Proof struct {
	Date freshness.Date
	// Least is the lowest position that an answer may name (S12).
	Least shard.Position
	// Open is the last generation in which no restore was found to hold the shard.
	Open shard.Generation
}

// Node is what a Turn needs of its node. No method waits.
type Node interface {
	// TakeFeed applies what had come by an arrival.
	TakeFeed(arrival shard.Instant)
	// AskForSighting sends a ping, unless one is away or has been answered since an arrival.
	AskForSighting(arrival shard.Instant)
	// WarmProof is a hint that Proof is about to be called.
	WarmProof(id shard.ID)
	Proof(id shard.ID) Proof
	// Count returns the count of time to judge a read by: its client's (R4), or else another host's (R6).
	Count(sent wire.Sent, arrival shard.Instant) wire.Sent
	// LatestTime returns the latest that the time of day may have been at a read's arrival (R5).
	LatestTime(sent wire.Sent, arrival shard.Instant) shard.WallTime
	// Served counts reads. Measure takes one in meter.ReadSample of them.
	Served(reads int)
	Measure(key shard.Key, arrival shard.Instant)
}

// Turn is for one goroutine at a time, and can begin again once it has ended.
type Turn struct {
	node  Node
	store *state.Store

	number  uint64
	arrival shard.Instant
	noted   []noted // By shard.
	kept    int
	sampler sampler

	sent   wire.Sent
	bound  freshness.Bound
	latest shard.WallTime // Zero until Unexpired needs it.
}

type noted struct {
	Proof
	turn uint64
}

// New returns a Turn on a node whose cluster has so many shards.
func New(node Node, store *state.Store, shards int) *Turn {
	return &Turn{node: node, store: store, noted: make([]noted, shards)}
}

// Begin starts a turn of reads that had all arrived by a time.
func (t *Turn) Begin(arrival shard.Instant) {
	t.number++
	t.arrival, t.bound = arrival, freshness.Bound{Arrival: arrival, Sent: wire.Untold}
	t.node.TakeFeed(arrival)
}

// Ask sends the ping that reads need if they bring no time. The caller awaits its answer before Judge.
func (t *Turn) Ask() { t.node.AskForSighting(t.arrival) }

// Warm must come before Find, best for about state.WarmProbes at a time. Each probe's shard must exist.
func (t *Turn) Warm(probes []state.Probe) {
	busy := t.kept >= len(t.noted) // It has then noted most shards, and has those notes at hand.
	for i := 0; i < len(probes) && !busy; i++ {
		t.node.WarmProof(probes[i].Shard)
		prefetch.Object(&t.noted[probes[i].Shard])
	}
	t.store.Warm(probes)
}

// Find looks up a row of any type, or an absent one. The caller copies its value, and then calls Keep.
func (t *Turn) Find(p *state.Probe) bool {
	n := &t.noted[p.Shard]
	if n.turn != t.number {
		n.Proof, n.turn = t.node.Proof(p.Shard), t.number
	}
	return n.Date.Anchor != 0 && p.Peek() && p.Position >= n.Least && p.Position.Generation() == n.Open
}

// Keep reports that what the caller has copied since Find is one row at one position, and counts the read.
func (t *Turn) Keep(p *state.Probe) bool {
	if !p.Still() {
		return false
	}
	t.kept++
	if t.sampler.takes() {
		t.node.Measure(shard.Key{Shard: p.Shard, Key: p.Key}, t.arrival)
	}
	return true
}

// FindAnswer looks up the cached answer to a question about the collection whose head Find has just found. See
// state.Probe.PeekAnswer. The caller copies its value, and keeps it if the answer is Still and Keep allows the head.
func (t *Turn) FindAnswer(head, answer *state.Probe) bool { return answer.PeekAnswer(head) }

// AskAhead is state.Store.AskAhead, for probes of which several have missed.
func (t *Turn) AskAhead(probes []state.Probe) { t.store.AskAhead(probes) }

// Judge sets the bound of the reads that Fresh and Unexpired are asked about next. It reads clocks, so call it once for each bound.
func (t *Turn) Judge(maxAge time.Duration, sent wire.Sent) {
	t.sent, t.latest = sent, 0
	t.bound = freshness.Bound{MaxAge: maxAge, Arrival: t.arrival, Sent: t.node.Count(sent, t.arrival)}
}

// Fresh reports that the rows of a shard which have been kept so far may be shown. The caller compares
// their positions with the reads' least ones. A damaged copy loses its proof before its rows go back, so Fresh looks again.
func (t *Turn) Fresh(id shard.ID) bool {
	n := &t.noted[id]
	return n.turn == t.number && t.bound.Judge(0, n.Date, t.arrival) == freshness.Fresh && t.node.Proof(id).Date.Anchor != 0
}

// Unexpired reports that a row with this deadline, which may be none, was certainly not due at the arrival (R5).
func (t *Turn) Unexpired(deadline shard.WallTime) bool {
	if deadline == 0 {
		return true
	}
	if t.latest == 0 {
		t.latest = t.node.LatestTime(t.sent, t.arrival)
	}
	return deadline > t.latest
}

// Retract takes back the count of reads that were kept, and whose replies have been dropped after all.
func (t *Turn) Retract(reads int) { t.kept -= reads }

// End counts the turn's reads.
func (t *Turn) End() {
	if t.kept > 0 {
		t.node.Served(t.kept)
	}
	t.kept = 0
}
