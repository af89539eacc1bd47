package sim

import (
	"math"
	"slices"
	"time"
)

// The processor time that a node's work takes. journal/one-failover.md says how each was measured.
const (
	framePrice     = 45 * time.Microsecond // To send one, and again to read it. Most of it is the kernel's.
	readPrice      = time.Microsecond      // To decode and handle a message.
	itemPrice      = 300 * time.Nanosecond // For each shard that a message lists.
	sendPrice      = 10 * time.Nanosecond  // For each byte of a frame.
	entryPrice     = 6 * time.Microsecond  // To log and apply one.
	writePrice     = 15 * time.Microsecond // To take one attempt, and answer it.
	fsyncPrice     = 300 * time.Microsecond
	tickPrice      = time.Microsecond      // For the timers of one copy. A member's take twice that, and a primary's four times.
	reviewPrice    = 4 * time.Microsecond  // For a review of a sync set that no tick has paid for.
	lookupPrice    = 60 * time.Nanosecond  // For each look at a witness's answer.
	handshakePrice = time.Millisecond      // At each end of a new connection.
	receiptPrice   = time.Microsecond      // To index one.
	requestPrice   = 280 * time.Nanosecond // To sieve its id.
	recordPrice    = 5 * time.Microsecond  // For each shard in a call to the control store, or in a save of intents.
	longestStumble = 40 * time.Millisecond
)

// machine gives the nodes of one host a finite processor. Their steps take turns on it.
type machine struct {
	stream
	cluster *cluster
	cores   float64 // What the clients' reads leave. One step uses at most one.
	freeAt  moment
	waiting []*process
	worked  time.Duration
}

// limitProcessors makes work take time from now on.
func (c *cluster) limitProcessors(cores float64) {
	byHost := map[string]*machine{}
	for _, n := range c.nodes {
		if byHost[n.Host] == nil {
			m := &machine{stream: c.seed.stream(n.Host, "machine"), cluster: c, cores: cores}
			byHost[n.Host], c.machines = m, append(c.machines, m)
			m.stumble()
		}
		n.machine = byHost[n.Host]
	}
}

// stumble lets other work take the processor now and then. Most such waits are short.
func (m *machine) stumble() {
	m.cluster.after(m.upTo(10*longestStumble), func() {
		m.freeAt = max(m.freeAt, m.cluster.now).add(time.Duration(math.Pow(m.rng.Float64(), 4) * float64(longestStumble)))
		m.stumble()
	})
}

// charge adds work to a node's machine, if it has one.
func (n *node) charge(price time.Duration, count int) {
	if m := n.machine; m != nil {
		takes := time.Duration(float64(price) * float64(count) / min(m.cores, 1))
		m.freeAt, m.worked = max(m.freeAt, n.cluster.now).add(takes), m.worked+takes
	}
}

// paySending holds a frame back until the work before it is done.
func (p *process) paySending(on *lane, frame []byte) {
	if n := p.node; n.machine != nil {
		n.charge(framePrice, 1)
		n.charge(sendPrice, len(frame))
		on.freeAt = max(on.freeAt, n.machine.freeAt)
	}
}

// chargeStep pays for what a step has read, and for the timers that it ran.
func (p *process) chargeStep() {
	n, heard := p.node, p.core.Heard()
	n.charge(framePrice, int(heard.Frames-p.paidFor.Frames))
	n.charge(readPrice, int(heard.Messages-p.paidFor.Messages))
	n.charge(itemPrice, int(heard.Items-p.paidFor.Items))
	effort := p.core.Effort()
	n.charge(lookupPrice, effort.Lookups-p.paidEffort.Lookups)
	reviews := effort.Reviews - p.paidEffort.Reviews
	p.paidFor, p.paidEffort = heard, effort
	if !p.core.Ticked() {
		n.charge(reviewPrice, reviews)
		return
	}
	for _, t := range p.cluster.truths {
		switch config := p.core.Config(t.id); {
		case !p.core.TickedCopy(t.id):
		case config.Primary().Node == n.ID:
			n.charge(tickPrice, 4)
		case config.Has(p.core.Self()):
			n.charge(tickPrice, 2)
		case p.published[t.id].held:
			n.charge(tickPrice, 1)
		}
	}
	p.core.Respite(p.now().Add(n.machine.freeAt.sub(p.cluster.now)))
}

// admit gives a process a step when its turn comes.
func (m *machine) admit(p *process) {
	if slices.Contains(m.waiting, p) {
		return
	}
	if m.waiting = append(m.waiting, p); len(m.waiting) == 1 {
		m.serve()
	}
}

func (m *machine) serve() {
	c := m.cluster
	if c.now < m.freeAt {
		c.at(m.freeAt, m.serve)
		return
	}
	p := m.waiting[0]
	if p.alive() && !p.paused {
		p.step()
	}
	if m.waiting = slices.Delete(m.waiting, 0, 1); p.alive() && !p.paused && len(p.inbox.turns) > 0 {
		m.waiting = append(m.waiting, p)
	}
	if len(m.waiting) > 0 {
		c.at(m.freeAt, m.serve)
	}
}

// crowded reports that clients have taken most of the machine.
func (m *machine) crowded() bool { return m != nil && m.cores < 0.5 }
