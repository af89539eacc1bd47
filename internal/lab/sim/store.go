package sim

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// storeTime is what the control store adds to the trip to it.
const storeTime = 2 * time.Millisecond

// store is the control store.
type store struct {
	stream
	cluster    *cluster
	history    [][]shard.Config // Every config of each shard, in the order stored.
	watermarks map[shard.ID]shard.Point
	witnesses  []map[shard.Epoch][]shard.NodeID // By shard.
	watched    bool                             // The nodes that a change concerns are told of it.
	region     int                              // Its place among the world's.
	storeFaults
	memory
	parked   []func()      // Swaps that wait to land.
	swapTime time.Duration // What it takes over one.
	oneTrip  time.Duration // Set while the answers to one call are sent.
}

// storeFaults is what is wrong with the store.
type storeFaults struct {
	down        bool
	parking     bool // Swaps wait until the store heals.
	late        float64
	lateBy      time.Duration
	lostReplies float64
}

func (s *store) bootstrap() {
	s.watermarks = map[shard.ID]shard.Point{}
	for id, home := range s.cluster.layout.Homes {
		config := shard.Config{Shard: shard.ID(id), Epoch: 1}
		for _, member := range home.Members {
			config.Members = append(config.Members, s.cluster.byID[member].process.core.Self())
		}
		s.history = append(s.history, []shard.Config{config})
		s.witnesses = append(s.witnesses, map[shard.Epoch][]shard.NodeID{})
		s.nameWitnesses(config, s.cluster.layout.Holders(config.Shard))
	}
}

func (s *store) config(id shard.ID) shard.Config { return s.history[id][len(s.history[id])-1] }

// configAt returns the config of an epoch, or the zero Config.
func (s *store) configAt(id shard.ID, epoch shard.Epoch) shard.Config {
	i, found := slices.BinarySearchFunc(s.history[id], epoch, func(c shard.Config, e shard.Epoch) int { return cmp.Compare(c.Epoch, e) })
	if !found {
		return shard.Config{}
	}
	return s.history[id][i]
}

func (s *store) put(next shard.Config) {
	c, old := s.cluster, s.config(next.Shard)
	c.logf("store shard %d: epoch %d is %v, generation %d", next.Shard, next.Epoch, next.Members, next.Generation)
	s.history[next.Shard] = append(s.history[next.Shard], next)
	s.nameWitnesses(next, c.layout.Holders(next.Shard))
	c.truths[next.Shard].checkMembers()
	c.truths[next.Shard].checkChurn()
	if s.watched {
		for _, m := range slices.Concat(old.Members, next.Members) {
			s.tell(c.byID[m.Node].process, next)
		}
	}
}

func (s *store) heal() {
	s.storeFaults = storeFaults{}
	for _, land := range s.parked {
		s.cluster.after(s.cluster.upTo(storeTime), land)
	}
	s.parked = nil
}

// trip returns the time that one message takes between a node and the store.
func (s *store) trip(n *node) time.Duration {
	c := s.cluster
	if s.oneTrip != 0 {
		return s.oneTrip
	}
	trip := c.delay(n.Region, world.Regions[s.region]) + s.upTo(storeTime)
	if s.chance(s.late) {
		trip += s.upTo(s.lateBy)
	}
	return trip
}

func (s *store) tell(p *process, config shard.Config) {
	if p != nil && !p.node.storeCut && !p.node.storeDeaf && !s.chance(s.lostReplies) {
		heard := p.heard
		s.cluster.after(s.trip(p.node), func() { p.takeAnswer(heard, config) })
	}
}

// takeAnswer takes the answer to a call that was made when heard was the last restart.
func (p *process) takeAnswer(heard restart, config shard.Config) {
	p.input(func() {
		if heard == p.heard {
			p.core.StoreAnswered(config)
		} else {
			p.core.Adopt(config)
		}
	})
}

// Read implements replica.Control.
func (p *process) Read(id shard.ID) {
	if s := &p.cluster.store; !s.down && !p.node.storeCut {
		floor := p.node.disk.floor
		p.request(&p.reads, id, s.trip(p.node), func() {
			if s.serves(floor) {
				p.input(func() { p.judgeHidden(id) })
				s.tell(p, s.stored(id).Config)
			}
		})
	}
}

// Swap implements replica.Control.
func (p *process) Swap(next shard.Config) {
	c, s := p.cluster, &p.cluster.store
	c.logf("%s shard %d: proposes epoch %d as %v", p.node.ID, next.Shard, next.Epoch, next.Members)
	swap := p.core.Swap(next)
	if !s.void(swap.From) {
		c.truths[next.Shard].checkProposal(p, next)
	}
	floor, heard := p.node.disk.floor, p.heard
	land := func() {
		stored := s.stored(next.Shard)
		wins := s.serves(floor) && heard == s.inQuestion && reflect.DeepEqual(stored.Config, swap.From) && (swap.Tentative || !stored.Hides())
		if wins {
			s.voidForgotten(p, swap)
			s.put(next)
			s.nameWitnesses(next, swap.Witnesses)
			s.noteSwap(swap)
			if c.chance(s.lastWords) {
				s.sabotage()
				c.after(c.upTo(4*time.Second), func() { p.takeAnswer(heard, next) })
				return
			}
		}
		if s.serves(floor) {
			s.tell(p, s.stored(next.Shard).Config)
		}
	}
	switch {
	case s.down || p.node.storeCut || !p.maySwap(next):
		return
	case s.parking:
		s.parked = append(s.parked, land)
	default:
		p.request(&p.swaps, next.Shard, s.trip(p.node)+s.swapTime, land)
	}
	if c.onEvent != nil {
		c.onEvent(p.node)
	}
}
