package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/credit"
	"github.com/cascade-kv/cascade/internal/protocol/writes"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	sliceWrites  = 4200 // A second.
	forwardEvery = 4 * time.Millisecond
	// A shard that has refused a write gets one every retryEvery, and a write waits for placeWithin.
	retryEvery   = 250 * time.Millisecond
	placeWithin  = 3 * time.Second
	writeTimeout = 12 * time.Second
	readEvery    = 200 * time.Millisecond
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
	links      map[*process]*forwarderLink
}

// forwarderLink is a forwarder's connection to one process, with the credits of both ends.
type forwarderLink struct {
	credit.Queue
	account credit.Account
	from    *forwarder
	to      *process
	waiting map[wire.CallID]*write
	lastID  wire.CallID
	leaving []leavingWrite
}

type leavingWrite struct {
	*write
	ticket credit.Ticket
}

func (s *slice) issuerOf(p *process) *credit.Issuer {
	if s.issuers == nil {
		s.issuers = map[*process]*credit.Issuer{}
	}
	if s.issuers[p] == nil {
		s.issuers[p] = new(credit.Issuer)
	}
	return s.issuers[p]
}

func (f *forwarder) linkTo(p *process) *forwarderLink {
	if f.links[p] == nil {
		f.links[p] = &forwarderLink{from: f, to: p, waiting: map[wire.CallID]*write{}, account: credit.Account{OfServer: true}}
		f.links[p].Window = credit.NewWindow(2*f.delay(f.node.Region, p.node.Region), true)
	}
	return f.links[p]
}

func (l *forwarderLink) add(w *write, ofShard int) {
	f := l.from
	l.lastID++
	l.waiting[l.lastID] = w
	own := credit.Write{ID: l.lastID, Deadline: shard.Instant(w.since.add(writeTimeout)), Late: f.now.sub(w.since) > time.Second, OfShard: ofShard}
	if ticket := l.Add(own, f.instant()); ticket.Issued() {
		l.Send(own.ID, ticket)
	}
}

// Waits also hands a write back that a refusing primary has kept waiting.
func (l *forwarderLink) Waits(id wire.CallID) bool {
	f, w := l.from, l.waiting[id]
	line := f.lines[w.shard]
	waits := line != nil && line.to == l.to && line.sent[w] && (f.now.sub(w.since) <= placeWithin || !l.Refusing(f.instant()))
	if !waits {
		l.Refuse(id, credit.NoTime)
	}
	return waits
}

func (l *forwarderLink) Send(id wire.CallID, ticket credit.Ticket) {
	l.leaving = append(l.leaving, leavingWrite{l.waiting[id], ticket})
	delete(l.waiting, id)
}

func (l *forwarderLink) Refuse(id wire.CallID, _ credit.Reason) {
	w := l.waiting[id]
	if line := l.from.lines[w.shard]; line != nil && line.to == l.to {
		delete(line.sent, w)
	}
	delete(l.waiting, id)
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
	f.links = map[*process]*forwarderLink{}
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
	for _, id := range slices.Sorted(maps.Keys(f.lines)) {
		l := f.lines[id]
		for _, w := range f.due(id, l) {
			f.linkTo(l.to).add(w, len(l.waiting)+len(l.sent))
		}
		if len(l.waiting)+len(l.sent) == 0 {
			delete(f.lines, id)
		}
	}
	for _, n := range f.nodes {
		if link := f.links[n.process]; link != nil {
			link.Serve(link, f.instant())
			f.send(link)
		}
	}
}

// due takes the writes of a line that may leave now.
func (f *forwarder) due(id shard.ID, l *line) []*write {
	if f.learn(f.node.process.core.Config(id)); f.configs[id].Epoch == 0 {
		return nil
	}
	primary := f.byID[f.configs[id].Primary().Node]
	if to := primary.process; to != l.to {
		l.waiting = append(slices.SortedFunc(maps.Keys(l.sent), func(a, b *write) int { return cmp.Compare(a.since, b.since) }), l.waiting...)
		l.to, l.sent, l.nextTry = to, map[*write]bool{}, min(l.nextTry, f.now)
	}
	for len(l.waiting) > 0 && f.now.sub(l.waiting[0].since) > placeWithin {
		l.waiting = l.waiting[1:]
	}
	if len(l.waiting) == 0 || f.now < l.nextTry || l.to == nil { // With no process, the dial fails.
		return nil
	}
	due := l.waiting
	if l.nextTry != 0 {
		due, l.nextTry = due[:1], f.now.add(retryEvery)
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
	}
}

func (f *forwarder) instant() shard.Instant { return shard.Instant(f.now) }

func (f *forwarder) send(link *forwarderLink) {
	p, frame := link.to, link.leaving
	if len(frame) == 0 {
		return
	}
	link.leaving = nil
	to, delay, answeredAt := p.node, f.delay(f.node.Region, p.node.Region), moment(0)
	f.node.charge(framePrice, 1)
	deliver := func() {
		to.charge(framePrice, 1)
		to.charge(writePrice, len(frame))
		for _, w := range frame {
			request, since := w.Write, f.now
			request.Repeat, w.doubtful = w.doubtful > 0, w.doubtful+1
			p.core.Write(w.shard, &request, func(r writes.Result) {
				if f.answered(w.write, to, r, since); answeredAt != f.now {
					answeredAt = f.now
					to.charge(framePrice, 1)
				}
				credits, _ := f.issuerOf(p).Grant(&link.account, w.ticket.Late(), f.now.sub(since), f.instant())
				f.after(delay, func() {
					link.take(w, credits, r)
					f.take(w.write, r)
				})
			})
		}
	}
	f.after(delay, func() { p.inputFrom(&f.connection, deliver) })
}

func (l *forwarderLink) take(w leavingWrite, credits wire.Credits, r writes.Result) {
	f := l.from
	f.learn(r.Config)
	switch {
	case r.Refusal == nil:
		l.Granted(credits)
		l.Confirmed(w.ticket, f.instant())
	case r.Refusal.OfEveryWrite() && f.configs[w.shard].Primary().Node == l.to.node.ID:
		l.RefusedAll(w.ticket, f.instant())
	default:
		l.Returned(w.ticket)
	}
}

func (f *forwarder) take(w *write, r writes.Result) {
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
