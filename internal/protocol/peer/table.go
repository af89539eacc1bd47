// Package peer tracks the nodes that this one talks to: whether each answers,
// how far away it is, how its clock relates to ours, and what waits to be sent
// to it. All shards share this. It is pure: no I/O, clock or goroutine.
package peer

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Network carries frames to other nodes, as best it can. Neither method blocks.
type Network interface {
	// Send keeps no reference to frame.
	Send(to shard.NodeID, lane wire.Lane, frame []byte)
	// Backlog returns the bytes that were sent and still wait on this node.
	Backlog(to shard.NodeID, lane wire.Lane) int
}

// Local is what the table needs to know of its own node. Its owner keeps it
// current.
type Local struct {
	Self    shard.Member
	Now     shard.Instant
	Leaving bool
	// AwokeAt is when the node started, or last found that it had been paused.
	// Nobody is accused of a silence that began before it.
	AwokeAt shard.Instant
	Paused  time.Duration // In all, since the start.
	// StoppedAt is when a peer's clock last showed that this node's had stood still (F5).
	StoppedAt shard.Instant
	// LeaptAt is when its own wall clock last gained on it, which may mean the same.
	LeaptAt shard.Instant
	Pauses  Pauses
	// Lost is at least the length of all the stops that were found, since each sign of one counts (W4).
	Lost time.Duration
	// AwayAt is when each run of this process last found that its machine had been away (S19).
	AwayAt   map[shard.BootID]shard.Instant
	Absences int
	// TrustsDisks is the operator's word that no machine is resumed from a snapshot. Nothing then counts as an absence.
	TrustsDisks bool
	// Overworked says that the node's own work explains its delays.
	Overworked bool
	// Disk is as of its last change of Space or Stalled.
	Disk wire.DiskStatus
	// Level is the cluster's feature level. It never falls, and other nodes may learn of a rise sooner or later.
	// So it says what this node may send. Whatever arrives is understood, at any level.
	Level shard.Level
}

// Awake is a clock that stands still while the node is paused. Request ids age by
// it, since a repeat may have waited in a socket for the whole pause (W2).
func (l *Local) Awake() shard.Instant { return l.Now.Add(-l.Paused) }

// Table holds a node's peers.
type Table struct {
	local      *Local
	network    Network
	startedAt  shard.Instant
	byID       map[shard.NodeID]*Peer
	all        []*Peer // In order of first use, so that runs repeat exactly.
	unsent     []*Peer
	late       lateness // This node's own.
	stall      stall
	knocking   knocking
	promptPing shard.Instant   // When the newest ping was sent that any peer answered on time.
	load       time.Duration   // See JudgeLoad.
	proof      wire.DatedProof // Built here, since one on the stack would escape to the heap.
}

// NewTable returns an empty table.
func NewTable(local *Local, network Network) *Table {
	return &Table{local: local, network: network, startedAt: local.Now, byID: make(map[shard.NodeID]*Peer)}
}

// Get returns the peer with this name. A peer costs nothing until it is used.
func (t *Table) Get(id shard.NodeID) *Peer {
	p := t.byID[id]
	if p == nil {
		p = &Peer{ID: id, table: t}
		t.byID[id] = p
		t.all = append(t.all, p)
	}
	return p
}

// All returns every peer.
func (t *Table) All() []*Peer { return t.all }

// Flush sends what was queued, one frame for each peer and lane.
func (t *Table) Flush() {
	for _, p := range t.unsent {
		p.queued = false
		for lane := range wire.Lanes {
			p.flush(lane)
		}
	}
	t.unsent = t.unsent[:0]
}
