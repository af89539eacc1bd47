package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// worker is a server's queue for one kind of call to the control store or the disk. It keeps the
// latest request of each shard, sends them together, and has one call open at a time. Calls for swaps overlap.
type worker struct {
	pending map[shard.ID]func()
	busy    bool
	open    map[shard.ID]bool // The shards of the calls that overlap.
}

// workers are a process's queues. Only one with a finite processor uses them, so that
// the others meet every order in which requests could land.
type workers struct{ reads, swaps, lists, watermarks, absences, intents worker }

// request carries something out after a delay.
func (p *process) request(w *worker, id shard.ID, delay time.Duration, do func()) {
	if p.node.machine == nil {
		p.cluster.after(delay, do)
		return
	}
	if w.pending == nil {
		w.pending = map[shard.ID]func(){}
	}
	if w.open[id] {
		return
	}
	if w.pending[id] = do; !w.busy {
		w.busy = true
		p.cluster.after(0, func() { p.call(w, delay) })
	}
}

func (p *process) call(w *worker, delay time.Duration) {
	if w.busy = len(w.pending) > 0 && p.alive(); !w.busy {
		return
	}
	c, batch := p.cluster, w.pending
	w.pending = nil
	p.node.charge(framePrice, 2)
	p.node.charge(recordPrice, len(batch))
	next := func() { p.input(func() { p.call(w, delay) }) }
	if w == &p.swaps {
		c.after(callGap, next)
		next = w.keepOpen(batch)
	}
	c.after(delay, func() {
		back := c.store.trip(p.node)
		c.store.oneTrip = back // The answers come together.
		for _, id := range slices.Sorted(maps.Keys(batch)) {
			batch[id]()
		}
		if c.store.oneTrip = 0; w == &p.intents {
			back = 0
		}
		c.after(back, next)
	})
}

const callGap = 20 * time.Millisecond

// keepOpen drops the repeats of a call's requests, until the result is called.
func (w *worker) keepOpen(batch map[shard.ID]func()) (end func()) {
	if w.open == nil {
		w.open = map[shard.ID]bool{}
	}
	for id := range batch {
		w.open[id] = true
	}
	return func() {
		for id := range batch {
			delete(w.open, id)
		}
	}
}
