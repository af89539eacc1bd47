package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/pace"
	"github.com/cascade-kv/cascade/internal/protocol/writes"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	sliceWrites  = 4200 // A second.
	forwardEvery = 4 * time.Millisecond
	// A shard that has refused a write gets one every retryEvery, and a write waits for placeWithin.
	retryEvery  = 250 * time.Millisecond
	placeWithin = 3 * time.Second
	readEvery   = 200 * time.Millisecond
)

// askForRounds stands for the reads that find a copy stale.
func (s *slice) askForRounds() {
	s.after(readEvery, s.askForRounds)
	for _, n := range s.nodes {
		if p := n.process; p != nil {
			s.after(n.upTo(readEvery), func() { p.input(p.readStale) })
		}
	}
}

func (p *process) readStale() {
	for id := range p.published {
		if p.age(shard.ID(id)) > shard.MaxAge {
			p.core.Want(shard.ID(id), p.now())
		}
	}
}

func (p *process) age(id shard.ID) time.Duration {
	if at := p.published[id].proven; at.Anchor != 0 {
		return p.now().Sub(at.At)
	}
	return time.Hour
}

// forwarder sends a region's share of the writes, in one frame for each primary. As in package
// route, a write stays on its link until it is answered or a later primary is known.
type forwarder struct {
	*slice
	node       *node
	connection lane
	lines      map[shard.ID]*line // Those that have writes.
	configs    []shard.Config
	refusals   []pace.Refusals // Of each node.
	order      stream
}

// line is a forwarder's writes to one shard.
type line struct {
	to      *process
	waiting []*write
	sent    map[*write]bool
	nextTry moment // Zero unless the shard has refused.
}

func (s *slice) forward(region shard.Region) {
	forwarders, _ := s.layout.Forwarders(0, region)
	f := &forwarder{slice: s, node: s.byID[forwarders[0]], lines: map[shard.ID]*line{}, configs: make([]shard.Config, len(s.truths))}
	f.refusals, f.order = make([]pace.Refusals, len(s.nodes)), s.seed.stream(string(region), "forwarder")
	k := s.newClient(region)
	k.every(time.Second*time.Duration(len(world.Regions))/sliceWrites, func() {
		if s.withheld > 0 && k.chance(s.withheld) {
			return
		}
		id := shard.ID(k.rng.IntN(len(s.truths)))
		if f.lines[id] == nil {
			f.lines[id] = new(line)
		}
		f.lines[id].waiting = append(f.lines[id].waiting, s.newWrite(id, shard.Op{Kind: shard.OpPut, Key: []byte("k"), Value: []byte("v")}))
	})
	s.after(k.upTo(forwardEvery), f.flush)
}

func (f *forwarder) flush() {
	if f.after(forwardEvery, f.flush); f.node.process == nil || f.node.process.paused {
		return
	}
	batches := make([][]*write, len(f.nodes))
	ids := slices.Sorted(maps.Keys(f.lines))
	if slices.ContainsFunc(f.refusals, func(r pace.Refusals) bool { return r.Rationed() }) {
		// Shards come back in order, which a real forwarder's tries do not follow.
		f.order.rng.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	}
	for _, id := range ids {
		l := f.lines[id]
		if due := f.due(id, l); len(due) > 0 {
			batches[l.to.node.index] = append(batches[l.to.node.index], due...)
		} else if len(l.waiting)+len(l.sent) == 0 {
			delete(f.lines, id)
		}
	}
	for i, writes := range batches {
		if len(writes) > 0 {
			f.send(f.nodes[i].process, writes)
		}
	}
}

// due takes the writes of a line that may leave now.
func (f *forwarder) due(id shard.ID, l *line) []*write {
	if f.learn(f.node.process.core.Config(id)); f.configs[id].Epoch == 0 {
		return nil
	}
	primary := f.byID[f.configs[id].Primary().Node]
	refusals := &f.refusals[primary.index]
	if to := primary.process; to != l.to {
		l.waiting = append(slices.SortedFunc(maps.Keys(l.sent), func(a, b *write) int { return cmp.Compare(a.since, b.since) }), l.waiting...)
		l.to, l.sent, l.nextTry = to, map[*write]bool{}, min(l.nextTry, f.now)
	}
	for len(l.waiting) > 0 && f.now.sub(l.waiting[0].since) > placeWithin {
		l.waiting = l.waiting[1:]
	}
	if len(l.waiting) == 0 || f.now < l.nextTry || !refusals.Admit(id, f.instant()) {
		return nil
	}
	if l.to == nil { // The dial fails.
		refusals.Refused(id, f.instant())
		return nil
	}
	due := l.waiting
	if l.nextTry != 0 {
		due, l.nextTry = due[:1], f.now.add(retryEvery)
	}
	if len(due) > 1 && !refusals.Admit(id, f.instant()) {
		due = due[:1]
	}
	for _, w := range due {
		l.sent[w] = true
	}
	l.waiting = l.waiting[len(due):]
	return due
}

func (f *forwarder) learn(config shard.Config) {
	if config.Epoch > f.configs[config.Shard].Epoch {
		f.configs[config.Shard] = config
		f.refusals[f.byID[config.Primary().Node].index].Changed(config.Shard, f.instant())
	}
}

func (f *forwarder) instant() shard.Instant { return shard.Instant(f.now) }

func (f *forwarder) send(p *process, frame []*write) {
	to, delay, answeredAt := p.node, f.delay(f.node.Region, p.node.Region), moment(0)
	f.node.charge(framePrice, 1)
	deliver := func() {
		to.charge(framePrice, 1)
		to.charge(writePrice, len(frame))
		for _, w := range frame {
			request, since := w.Write, f.now
			request.Repeat, w.doubtful = w.doubtful > 0, w.doubtful+1
			p.core.Write(w.shard, &request, func(r writes.Result) {
				if f.answered(w, to, r, since); answeredAt != f.now {
					answeredAt = f.now
					to.charge(framePrice, 1)
				}
				f.after(delay, func() { f.take(w, to, r) })
			})
		}
	}
	f.after(delay, func() { p.inputFrom(&f.connection, deliver) })
}

func (f *forwarder) take(w *write, from *node, r writes.Result) {
	f.learn(r.Config)
	if refusals := &f.refusals[from.index]; r.Refusal != nil && r.Refusal.OfEveryWrite() && f.configs[w.shard].Primary().Node == from.ID {
		refusals.Refused(w.shard, f.instant())
	} else {
		refusals.Served(w.shard, f.instant())
	}
	if r.Refusal == nil && !w.done {
		w.done, f.confirmed = true, f.confirmed+1
		f.gap, f.confirmedAt = max(f.gap, f.now.sub(f.confirmedAt)), f.now
		if f.onConfirmed != nil {
			f.onConfirmed(f, w, r.Position)
		}
	}
	l := f.lines[w.shard]
	if l == nil || !l.sent[w] {
		return
	}
	switch delete(l.sent, w); {
	case r.Refusal == nil:
		l.nextTry = 0
	case r.Refusal.Code != wire.Unknown:
		w.doubtful--
		fallthrough
	default:
		l.waiting, l.nextTry = append(l.waiting, w), max(l.nextTry, f.now.add(retryEvery/10))
	}
}
