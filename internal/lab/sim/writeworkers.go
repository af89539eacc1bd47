package sim

import (
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// writeWorkers implements replica.Workers. The work of a write reads the state at some moment within its time, so entries
// are applied, and faults strike, both before and after that. Long work is done one at a time.
type writeWorkers struct {
	process    *process
	longFreeAt moment
}

const (
	shortWorkTime = 200 * time.Microsecond
	longWorkTime  = 50 * time.Millisecond
)

func (w *writeWorkers) StartWork(work replica.Work) {
	p, c := w.process, w.process.cluster
	begin, takes := c.now, shortWorkTime+c.reads.quickest+c.reads.upTo(c.reads.spread)
	if work.Long {
		begin, takes = max(begin, w.longFreeAt), takes+longWorkTime
		w.longFreeAt = begin.add(takes)
	}
	c.reads.works++
	c.logf("%s shard %d: gives a write to a worker, for %v", p.node.ID, work.Shard, takes)
	c.at(begin.add(c.reads.upTo(takes)), func() {
		if p.alive() {
			work.Run()
			c.at(begin.add(takes), func() { p.input(work.Done) })
		}
	})
}

// coldReads is how a cluster's writes fare that look at the state.
type coldReads struct {
	stream
	misses float64 // The chance that a row or an element is not in memory.
	// A worker takes quickest for a write, and up to spread more.
	quickest, spread time.Duration
	works            int // How many writes workers have been given.
}

// chillReads makes rows cold in three of four random runs.
func (c *cluster) chillReads() {
	r := &c.reads
	r.misses = [...]float64{0, 0.05, 0.3, 1}[c.seed/4%4]
	r.spread = pick(r.rng, time.Millisecond, 20*time.Millisecond, 300*time.Millisecond)
}

// InMemory implements replica.State.
func (s diskState) InMemory() replica.Rows { return memoryRows(s) }

type memoryRows diskState

func (m memoryRows) miss() bool {
	r := &m.node.cluster.reads
	return r.misses > 0 && r.chance(r.misses)
}

func (m memoryRows) Lookup(id shard.ID, key []byte) (shard.Row, error) {
	if m.miss() {
		return shard.Row{}, shard.ErrOnDisk
	}
	return diskState(m).Lookup(id, key)
}

func (m memoryRows) Element(id shard.ID, key, name []byte) ([]byte, bool, error) {
	if m.miss() {
		return nil, false, shard.ErrOnDisk
	}
	return diskState(m).Element(id, key, name)
}

func (m memoryRows) WalkElements(id shard.ID, key []byte, w shard.Walk, visit func(name, value []byte) bool) error {
	if m.miss() {
		return shard.ErrOnDisk
	}
	return diskState(m).WalkElements(id, key, w, visit)
}
