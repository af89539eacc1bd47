package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/rescue"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	epochGap     = 1_000_000
	rebuildPause = 500 * time.Millisecond
	// surveyTime is how far apart the answers to one survey may be.
	surveyTime    = 200 * time.Millisecond
	rebuiltWithin = time.Minute
)

// Forgetting is Random with a control store that also restarts, goes back and is emptied,
// and an operator who rebuilds it while the other faults go on.
func Forgetting(seed Seed, trace io.Writer) (Summary, error) {
	s := randomShape(rand.New(rand.NewPCG(uint64(seed), 3)))
	c, err := newCluster(seed, s, trace)
	if err != nil {
		return Summary{}, fmt.Errorf("seed %d: %w", seed, err)
	}
	c.logf("shape: %+v", s)
	c.vary()
	r := c.newRebuilder()
	clients, m, saboteur := c.randomClients(), c.newMischief(), c.newClient(c.nodes[0].Region)
	saboteur.every(pick(c.rng, 2*time.Second, 6*time.Second, time.Minute), c.store.sabotage)
	c.store.lastWords, c.store.reviving = pick(c.rng, 0, 0.1, 0.4), 0.3
	c.advance(faultTime)
	m.stop()
	c.store.lastWords = 0
	for _, k := range append(clients, saboteur) {
		k.stopped = true
	}
	return r.finish(seed, s, m.count, func() {})
}

func (c *cluster) newRebuilder() *rebuilder {
	c.store.forgotten = map[shard.ID]shard.Config{}
	c.store.keepVisiting()
	r := &rebuilder{cluster: c}
	r.look()
	return r
}

// finish ends the faults, and requires a sound store and a full recovery. It calls rebuilt between those two.
func (r *rebuilder) finish(seed Seed, s shape, faults int, rebuilt func()) (Summary, error) {
	c := r.cluster
	c.endFaults(false)
	c.store.lost, r.mayLose = c.store.lost || r.unnoticed(), true
	if !c.await(rebuiltWithin, lookEvery, c.store.sound) {
		c.failf("the store cannot be rebuilt: %w", r.refusal)
	}
	rebuilt()
	c.settle()
	if c.err != nil {
		return Summary{}, fmt.Errorf("seed %d, %+v: %w", seed, s, c.err)
	}
	summary := c.summary(faults)
	summary.Rebuilds = r.rebuilds
	return summary, nil
}

// rebuilder keeps running `cascade recover`, with the production judgement of each shard.
type rebuilder struct {
	*cluster
	derived  map[shard.ID]shard.Config // By the last look.
	mayLose  bool
	refusal  error
	rebuilds int

	forgetsLayout bool // A lost store has lost that too.
}

// unnoticed reports that the store holds an old config.
func (r *rebuilder) unnoticed() bool {
	return slices.ContainsFunc(r.truths, func(t *truth) bool {
		held := r.store.held(t.id).Epoch
		return held != 0 && held < r.store.config(t.id).Epoch
	})
}

func (r *rebuilder) look() {
	s := &r.store
	r.after(surveyTime+rebuildPause, r.look)
	if s.down || s.lost && r.forgetsLayout && !r.recallLayout() {
		return
	}
	if s.lost {
		s.reset()
	}
	answers, floor, stopped := survey.New(r.layout), s.floor, true
	for _, n := range r.nodes {
		r.after(r.upTo(surveyTime), func() {
			if p := n.process; p != nil && (p.paused || n.storeCut) {
				stopped = false
			} else if p != nil {
				answers.Add(&wire.NodeStatus{
					Node: n.ID, Boot: p.core.Self().Boot, Copies: p.core.Copies(),
					Store: wire.StoreStatus{Floor: p.core.Floor(), Intact: n.disk.Verified(n.disk.caughtUp), Boots: slices.Clone(n.disk.boots)},
				})
			}
		})
	}
	r.after(surveyTime+time.Millisecond, func() { r.judge(answers, floor, stopped) })
}

// reset begins a rebuild.
func (s *store) reset() {
	s.lost, s.floor, s.inQuestion = false, s.floor+epochGap, 0
	clear(s.watermarks)
	s.cluster.logf("the store gets the floor %d", s.floor)
	for _, t := range s.cluster.truths {
		s.forgotten[t.id] = shard.Config{Shard: t.id}
	}
}

// judge stores each config that two looks in a row agree on.
func (r *rebuilder) judge(answers *survey.Survey, floor shard.Epoch, stopped bool) {
	s, before := &r.store, r.derived
	r.derived = map[shard.ID]shard.Config{}
	for _, t := range r.truths {
		if !s.serves(floor) || s.held(t.id).Epoch != 0 {
			continue
		}
		config, err := rescue.Derive(answers, t.id, floor, stopped)
		if err != nil {
			r.logf("shard %d: is not rebuilt: %v", t.id, err)
			if r.refusal = err; !r.mayLose || !strings.Contains(err.Error(), "--accept-loss") || answers.Writable(t.id) {
				continue
			}
			config = r.abandon(t.id, floor)
		}
		if r.derived[t.id] = config; reflect.DeepEqual(config, before[t.id]) {
			delete(s.forgotten, t.id)
			s.put(config)
			r.rebuilds++
		}
	}
}

// abandon returns a config of runs that never were, which only an accepted loss can follow.
func (r *rebuilder) abandon(id shard.ID, floor shard.Epoch) shard.Config {
	config := shard.Config{Shard: id, Epoch: floor, Generation: r.store.config(id).Generation}
	for _, node := range r.layout.Homes[id].Members {
		config.Members = append(config.Members, shard.Member{Node: node, Boot: 1})
	}
	return config
}
