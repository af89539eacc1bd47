package sim

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const planEvery = 250 * time.Millisecond

// planner runs the production planner on what it hears from the nodes, and brings
// each layout to them late. It is its own placement.Facts.
type planner struct {
	cluster   *cluster
	fleet     []placement.Node // Every node that has registered.
	heard     map[shard.NodeID][]wire.CopyStatus
	silent    map[shard.NodeID]moment // Since when.
	gauge     placement.Gauge
	contended map[string]bool
	lateBy    time.Duration // The longest that a layout takes to a node.
	// A reckless planner believes that every step is done as soon as it is stated.
	reckless bool
}

func (c *cluster) newPlanner() *planner {
	p := &planner{cluster: c, fleet: c.layout.Nodes}
	p.forget()
	p.run()
	return p
}

// forget is what a change of planner does.
func (p *planner) forget() {
	p.heard, p.silent = map[shard.NodeID][]wire.CopyStatus{}, map[shard.NodeID]moment{}
	p.gauge = placement.Gauge{}
}

func (p *planner) run() {
	c := p.cluster
	c.after(planEvery, p.run)
	if c.store.down || c.store.parking || c.store.lost {
		return
	}
	admitted, _ := placement.Admit(*c.layout, p.fleet...)
	c.layout = &admitted
	p.contended = p.gauge.Review(c.layout, p.uses(), planEvery)
	p.order(func(l *placement.Layout) error { l.Advance(p, false); return nil })
	for _, n := range c.nodes {
		p.ask(n)
		if process, layout := n.process, c.layout; process != nil && !n.storeCut && n.disk.floor == c.store.floor && n.layout.Version < layout.Version && c.chance(0.5) {
			c.after(c.store.trip(n)+c.upTo(p.lateBy), func() { process.input(func() { process.take(layout) }) })
		}
	}
}

func (p *process) take(layout *placement.Layout) {
	if n := p.node; layout.Version > n.layout.Version {
		p.cluster.logf("%s takes layout %d", n.ID, layout.Version)
		p.retireLayout()
		n.layout = layout
		for _, t := range p.cluster.truths {
			t.noteLayout(layout)
		}
		p.core.SetLayout(layout)
	}
}

// order edits the layout. An order that is refused changes nothing.
func (p *planner) order(change func(*placement.Layout) error) {
	c := p.cluster
	if next, _ := c.layout.Edit(change); next != c.layout && !c.store.lost {
		diff := placement.Diff(c.layout, next)
		c.logf("layout %d: groups %+v, homes %+v, orders %+v", next.Version, diff.Groups, diff.Homes, next.Orders)
		c.layout = next
	}
}

func (p *planner) ask(n *node) {
	if n.process != nil && !n.process.paused && !n.storeCut {
		p.heard[n.ID] = n.process.core.Copies()
		delete(p.silent, n.ID)
		return
	}
	if delete(p.heard, n.ID); p.silent[n.ID] == 0 {
		p.silent[n.ID] = p.cluster.now
	}
}

func (p *planner) Silence(node shard.NodeID) time.Duration {
	if p.silent[node] == 0 {
		return 0
	}
	return p.cluster.now.sub(p.silent[node])
}

func (p *planner) Answered(node shard.NodeID) bool {
	_, answered := p.heard[node]
	return answered
}

func (p *planner) Empty(node shard.NodeID) bool { return p.Answered(node) && len(p.heard[node]) == 0 }

func (p *planner) Serves(node shard.NodeID, id shard.ID) bool {
	return p.reckless || slices.ContainsFunc(p.heard[node], func(s wire.CopyStatus) bool { return s.Config.Shard == id && s.Serving })
}

func (p *planner) SyncSet(id shard.ID) []shard.NodeID {
	if !p.reckless && !p.newest(id).Writable {
		return nil
	}
	return p.Members(id)
}

func (p *planner) Members(id shard.ID) []shard.NodeID {
	if p.reckless {
		return p.cluster.layout.Homes[id].Members
	}
	if config := p.newest(id).Config; slices.ContainsFunc(shard.Nodes(config.Members), p.Answered) {
		return shard.Nodes(config.Members)
	}
	return nil
}

func (p *planner) newest(id shard.ID) (newest wire.CopyStatus) {
	for _, node := range p.cluster.layout.Keepers(id) {
		for _, s := range p.heard[node] {
			if s.Config.Shard == id && (s.Config.Epoch > newest.Config.Epoch || s.Config.Epoch == newest.Config.Epoch && s.Writable) {
				newest = s
			}
		}
	}
	return newest
}

func (p *planner) Weights() ([]float64, bool) {
	return slices.Repeat([]float64{1}, len(p.cluster.truths)), true
}

// SinceGain matters only after ten minutes, which no run lasts.
func (p *planner) SinceGain(shard.NodeID) time.Duration { return 0 }

func (p *planner) Size(shard.ID) int64              { return 0 }
func (p *planner) Disk(shard.NodeID) placement.Disk { return placement.Disk{} }

func (p *planner) Contention(host string) placement.Contention { return p.gauge.Contention(host) }
func (p *planner) ContendedHosts() map[string]bool             { return p.contended }

// uses gives each node that answers a fifth of a processor, on a machine that is otherwise idle or full.
func (p *planner) uses() map[shard.NodeID]placement.ProcessorUse {
	const ran = 0.2
	uses := map[shard.NodeID]placement.ProcessorUse{}
	for _, n := range p.cluster.nodes {
		if p.Answered(n.ID) {
			use := placement.ProcessorUse{Processors: n.Host, Count: 1, Ran: ran, Queued: ran * float64(n.contention), Taken: ran}
			if n.contention > 1 {
				use.Taken = 1
			}
			uses[n.ID] = use
		}
	}
	return uses
}

// Withdraw implements core.Disposal.
func (p *process) Withdraw(id shard.ID) { p.published[id], p.fences[id] = published{}, fence{} }

// Preserve implements core.Disposal.
func (p *process) Preserve(id shard.ID, fate replica.Fate) {
	c := p.cluster
	c.logf("%s shard %d: saves its copy as %s", p.node.ID, id, fate)
	c.after(c.upTo(c.snapshotTime), func() { p.input(func() { p.core.Preserved(id) }) })
}

// Erase implements core.Disposal. The state is durably empty before the core hears of it.
func (p *process) Erase(id shard.ID) {
	c, d := p.cluster, p.node.disk
	c.after(c.upTo(c.snapshotTime), func() {
		if p.alive() {
			d.install(id, d.blank().durableStates[id])
			c.truths[id].checkHolder(p.node)
			p.input(func() { p.core.Erased(id) })
		}
	})
}

// stored returns the shards of which a disk holds anything.
func (d *disk) stored() (ids []shard.ID) {
	for id := range d.logs {
		if d.logs[id].last() != 0 || d.states[id].point.Position != 0 {
			ids = append(ids, shard.ID(id))
		}
	}
	return ids
}
