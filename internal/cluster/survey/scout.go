package survey

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// maxSweepAsks spreads a sweep over several looks.
	maxSweepAsks = 100
	// maxSurge caps one sample, so that a shard must stay hot for minutes to gain weight.
	maxSurge = 3
	// Differences in size or load far below these count for little.
	notableBytes = 64 << 20
	notableReads = 5000 // A second.
)

// Scout keeps the planner's placement.Facts up to date. Its methods are for one
// goroutine, and never wait for a node.
type Scout struct {
	credentials *auth.Credentials
	router      *route.Router
	ctx         context.Context
	stop        context.CancelFunc
	layout      *placement.Layout
	nodes       map[shard.NodeID]*sighting

	sizes, loads   []float64 // By shard. loads is nil until every node has been asked.
	meanLoad       float64
	weights        []float64
	firstWeighedAt time.Time
	weighedAt      time.Time

	gauge     placement.Gauge
	gaugedAt  time.Time
	contended map[string]bool // Hosts.

	mu      sync.Mutex
	answers map[shard.NodeID]*wire.Pulse // Since the last look. Nil for no answer.
	dialled map[shard.NodeID]bool        // Those that have answered the router directly.
}

// sighting is what a node last said.
type sighting struct {
	askedAt     time.Time
	asking      bool
	silentSince time.Time
	answered    bool
	gainedAt    time.Time // When a copy last began to serve, or the node to answer.
	copies      map[shard.ID]*wire.AlikeCopies
	disk        placement.Disk
	traffic     wire.Traffic
	rates       map[shard.ID]rate
	times       wire.ProcessorTimes
	use         *placement.ProcessorUse // Nil until it is known.

	machine   shard.MachineID // By its last answer.
	machineAt time.Time       // When that was asked for.
}

// NewScout returns a scout that has heard nothing yet.
func NewScout(layout *placement.Layout, credentials *auth.Credentials) *Scout {
	s := &Scout{
		credentials: credentials, layout: layout,
		nodes: map[shard.NodeID]*sighting{}, sizes: make([]float64, layout.Shards()),
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.connect()
	return s
}

func (s *Scout) connect() {
	s.router, s.dialled = route.New(s.layout, route.Options{Credentials: s.credentials, Operator: true}), map[shard.NodeID]bool{}
}

// Close drops the connections.
func (s *Scout) Close() {
	s.stop()
	s.router.Close()
}

// Look takes in the answers that have come, and asks the nodes that are due.
func (s *Scout) Look(layout *placement.Layout) {
	now := time.Now()
	s.router.SetLayout(layout)
	s.layout = layout
	s.mu.Lock()
	answers := s.answers
	s.answers = map[shard.NodeID]*wire.Pulse{}
	s.mu.Unlock()
	for node, pulse := range answers {
		if seen := s.nodes[node]; seen != nil {
			s.take(seen, pulse)
		}
	}
	// What a removed node said is no word on one that comes back under its name.
	maps.DeleteFunc(s.nodes, func(node shard.NodeID, _ *sighting) bool { return layout.States[node] == placement.Removed })
	unsettled := layout.Unsettled()
	for _, node := range unsettled {
		s.askIfDue(node, now, max(closeLook, time.Duration(len(unsettled))*closePace))
	}
	sweep := max(minSweep, time.Duration(len(layout.Nodes))*sweepPace, s.copyTime())
	budget, complete := maxSweepAsks, true
	if len(layout.Groups) > 1 {
		if len(unsettled) == 0 {
			s.hangUp()
		}
		for _, group := range layout.Groups {
			if budget > 0 {
				budget -= s.askGroupIfDue(group.Nodes, now, sweep)
			}
		}
	}
	for _, n := range layout.Nodes {
		if budget > 0 && s.askIfDue(n.ID, now, sweep) && s.Silence(n.ID) == 0 {
			budget--
		}
		complete = complete && (s.Answered(n.ID) || s.Silence(n.ID) > 0)
	}
	if (complete || s.loads != nil) && now.Sub(s.weighedAt) >= minSweep {
		s.weigh(now)
	}
	s.gaugeHosts(now)
}

// copyTime is the least time between two questions to a node that nothing waits for.
func (s *Scout) copyTime() time.Duration {
	return time.Duration(s.layout.Shards()/max(1, len(s.layout.Groups))) * copyPace
}

func (s *Scout) sightingOf(node shard.NodeID) *sighting {
	if s.nodes[node] == nil {
		s.nodes[node] = new(sighting)
	}
	return s.nodes[node]
}

func (s *Scout) askIfDue(node shard.NodeID, now time.Time, every time.Duration) bool {
	seen := s.sightingOf(node)
	if !seen.answered {
		every = min(every, minSweep) // So that its silence is known to be unbroken.
	}
	if seen.asking || now.Sub(seen.askedAt) < every {
		return false
	}
	seen.askedAt, seen.asking = now, true
	go s.askDirectly(s.router, node)
	return true
}

func (s *Scout) askDirectly(router *route.Router, node shard.NodeID) {
	pulse, _ := weighing(nil).ask(s.ctx, router, node)
	if pulse != nil {
		s.mu.Lock()
		s.dialled[node] = true
		s.mu.Unlock()
	}
	s.deliver(node, pulse)
}

func (s *Scout) deliver(node shard.NodeID, pulse *wire.Pulse) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answers[node] = pulse
}

func (s *Scout) take(seen *sighting, pulse *wire.Pulse) {
	before := seen.copies
	seen.asking, seen.answered, seen.copies = false, pulse != nil, nil
	if pulse == nil {
		if seen.rates = nil; seen.silentSince.IsZero() {
			seen.silentSince = seen.askedAt
		}
		return
	}
	seen.silentSince, seen.copies = time.Time{}, map[shard.ID]*wire.AlikeCopies{}
	seen.machine, seen.machineAt = pulse.Machine, seen.askedAt
	seen.disk = placement.Disk{Bytes: pulse.DiskBytes, Free: pulse.FreeBytes}
	if before == nil {
		seen.gainedAt = seen.askedAt
	}
	for i, alike := range pulse.Copies {
		for _, id := range alike.Shards {
			if alike.Serving && (before[id] == nil || !before[id].Serving) {
				seen.gainedAt = seen.askedAt
			}
			seen.copies[id] = &pulse.Copies[i]
		}
	}
	for id, bytes := range pulse.Sizes {
		if int(id) < len(s.sizes) {
			s.sizes[id] = float64(bytes)
		}
	}
	s.takeTraffic(seen, pulse.Traffic)
	seen.takeTimes(pulse.Times)
}

// weigh gives a shard's size and its load half of its weight each.
func (s *Scout) weigh(now time.Time) {
	rates, shards := s.shardRates(), float64(len(s.sizes))
	if s.loads == nil {
		s.loads, s.firstWeighedAt = rates, now
	}
	share := min(1, now.Sub(s.weighedAt).Seconds()/loadMemory.Seconds())
	// The first sample may have caught a burst, so a young scout forgets load faster.
	fading := min(1, max(share, 2*now.Sub(s.weighedAt).Seconds()/max(1, now.Sub(s.firstWeighedAt).Seconds())-share))
	var meanSize, meanLoad float64
	for id, rate := range rates {
		change := min(rate, maxSurge*(s.loads[id]+s.meanLoad+notableReads)) - s.loads[id]
		s.loads[id] += share*max(change, 0) + fading*min(change, 0)
		meanSize, meanLoad = meanSize+s.sizes[id]/shards, meanLoad+s.loads[id]/shards
	}
	s.weights, s.weighedAt, s.meanLoad = make([]float64, len(rates)), now, meanLoad
	for id := range s.weights {
		s.weights[id] = ((s.sizes[id]+notableBytes)/(meanSize+notableBytes) + (s.loads[id]+notableReads)/(meanLoad+notableReads)) / 2
	}
}

// Weights implements placement.Facts, as do the methods below.
func (s *Scout) Weights() (weights []float64, seasoned bool) {
	return s.weights, s.weighedAt.Sub(s.firstWeighedAt) >= loadMemory
}

// Size takes the word of the last primary that was asked.
func (s *Scout) Size(id shard.ID) int64 { return int64(s.sizes[id]) }

// Disk outlasts a silence.
func (s *Scout) Disk(node shard.NodeID) placement.Disk {
	if seen := s.nodes[node]; seen != nil {
		return seen.disk
	}
	return placement.Disk{}
}

// Silence runs to the last question that went unanswered.
func (s *Scout) Silence(node shard.NodeID) time.Duration {
	if seen := s.nodes[node]; seen != nil && !seen.silentSince.IsZero() {
		return max(seen.askedAt.Sub(seen.silentSince), 1)
	}
	return 0
}

// Answered is false for a node that has not been asked.
func (s *Scout) Answered(node shard.NodeID) bool {
	return s.nodes[node] != nil && s.nodes[node].answered
}

// SinceGain runs to the last question.
func (s *Scout) SinceGain(node shard.NodeID) time.Duration {
	if !s.Answered(node) {
		return 0
	}
	return s.nodes[node].askedAt.Sub(s.nodes[node].gainedAt)
}

// Empty is false for a silent node.
func (s *Scout) Empty(node shard.NodeID) bool {
	return s.Answered(node) && len(s.nodes[node].copies) == 0
}

func (s *Scout) copyOn(node shard.NodeID, id shard.ID) *wire.AlikeCopies {
	if seen := s.nodes[node]; seen != nil {
		return seen.copies[id]
	}
	return nil
}

// Serves is false for a silent node.
func (s *Scout) Serves(node shard.NodeID, id shard.ID) bool {
	c := s.copyOn(node, id)
	return c != nil && c.Serving
}

// SyncSet takes the word of the newest primary.
func (s *Scout) SyncSet(id shard.ID) []shard.NodeID {
	if newest := s.newest(id); newest.Writable {
		return shard.Nodes(newest.Members)
	}
	return nil
}

// Members takes the word of the newest member.
func (s *Scout) Members(id shard.ID) []shard.NodeID { return shard.Nodes(s.newest(id).Members) }

func (s *Scout) newest(id shard.ID) *wire.AlikeCopies {
	newest := new(wire.AlikeCopies)
	for _, node := range s.layout.Keepers(id) {
		if c := s.copyOn(node, id); c != nil && (c.Epoch > newest.Epoch || c.Epoch == newest.Epoch && c.Writable) {
			newest = c
		}
	}
	return newest
}
