package credit

import (
	"math/rand/v2"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file is a primary and its senders in virtual time. The primary reads its links in order, and works in steps.
// Each step, frame and write has a price, also a write that comes too late. So the model collapses if nothing bounds it.

const (
	ms         = time.Millisecond
	inTime     = time.Second
	timeout    = 12 * time.Second
	stepWrites = 512
	frameGap   = 20 * ms
)

type modelWrite struct {
	id     wire.CallID
	link   *modelLink
	shard  int
	modest bool
	came   shard.Instant
	ticket Ticket
	commit time.Duration
	frame  bool // It is the first of one.
}

type modelLink struct {
	Queue
	model   *model
	trip    time.Duration
	account Account
	waiting map[wire.CallID]*modelWrite
	open    map[int]int // By shard.
	sentAt  shard.Instant
}

// tally counts writes by how they ended.
type tally struct {
	offered, inTime, confirmed, refused, refusedLate, timedOut int
}

type model struct {
	perStep, perFrame, perWrite time.Duration
	sync                        time.Duration // From a write's step until it has committed.
	hidden                      time.Duration // How long a write waits before the primary reads it, whatever the load.
	unbounded                   bool          // Senders ignore their credits.
	changedAt                   shard.Instant // When the sync set last changed, or zero.
	repeats                     bool          // The writes that are offered now are.
	linkOf                      func() *modelLink
	shardOf                     func() int              // Nil spreads the writes evenly.
	hangs                       func(int) bool          // The shards whose writes are never answered. It may be nil.
	ended                       func(*modelWrite, bool) // It may be nil.

	followers *modelFollowers // It may be nil.

	now       shard.Instant
	random    *rand.Rand
	issuer    Issuer
	links     []*modelLink
	lastID    wire.CallID
	owed      float64
	isModest  func() bool
	arriving  map[shard.Instant][]*modelWrite
	answering map[shard.Instant][]*modelWrite
	sockets   []*modelWrite
	busyUntil shard.Instant
	seconds   map[int]*tally // By when the writes came.
}

// newModel returns a primary that takes about 4,000 writes a second, with senders from near and far.
func newModel(links int) *model {
	m := &model{
		perStep: 10 * ms, perFrame: 50 * time.Microsecond, perWrite: 220 * time.Microsecond, sync: 70 * ms,
		now: shard.Instant(time.Second), random: rand.New(rand.NewPCG(1, 2)),
		arriving: map[shard.Instant][]*modelWrite{}, answering: map[shard.Instant][]*modelWrite{}, seconds: map[int]*tally{},
	}
	m.linkOf = func() *modelLink { return m.links[m.random.IntN(links)] }
	for i := range links {
		trips := []time.Duration{2 * ms, 62 * ms, 70 * ms, 90 * ms, 216 * ms, 150 * ms}
		l := &modelLink{model: m, trip: trips[i%len(trips)], waiting: map[wire.CallID]*modelWrite{}, open: map[int]int{}}
		l.account.OfServer = links <= 100
		l.Window = NewWindow(l.trip, l.account.OfServer)
		m.links = append(m.links, l)
	}
	return m
}

func (m *model) second() int { return int(time.Duration(m.now) / time.Second) }

func (m *model) tallyOf(w *modelWrite) *tally {
	second := int(time.Duration(w.came) / time.Second)
	if m.seconds[second] == nil {
		m.seconds[second] = new(tally)
	}
	return m.seconds[second]
}

// sum adds the tallies of the writes that came from one second until another.
func (m *model) sum(from, to int) (sum tally) {
	for second := from; second < to; second++ {
		if t := m.seconds[second]; t != nil {
			sum = tally{
				sum.offered + t.offered, sum.inTime + t.inTime, sum.confirmed + t.confirmed,
				sum.refused + t.refused, sum.refusedLate + t.refusedLate, sum.timedOut + t.timedOut,
			}
		}
	}
	return sum
}

// run offers a load for some seconds, and returns the first and the one after the last.
func (m *model) run(perSecond, seconds int) (from, to int) {
	from = m.second()
	for m.second() < from+seconds {
		m.tick(perSecond)
	}
	return from, m.second()
}

// tick is one millisecond of a load.
func (m *model) tick(perSecond int) {
	for m.owed += float64(perSecond) / 1000; m.owed >= 1; m.owed-- {
		m.offer(m.linkOf(), 0)
	}
	m.follow()
	m.step()
	m.answer()
	for i, l := range m.links {
		if l.Len() > 0 && (time.Duration(m.now)/ms+time.Duration(i))%(frameGap/ms) == 0 {
			l.Serve(l, m.now)
		}
	}
	m.now = m.now.Add(ms)
}

// offer gives a link a write that its caller has waited for so long already.
func (m *model) offer(l *modelLink, age time.Duration) {
	m.lastID++
	w := &modelWrite{id: m.lastID, link: l, shard: m.random.IntN(86), came: m.now.Add(-age)}
	if m.shardOf != nil {
		w.shard = m.shardOf()
	}
	w.modest = m.isModest != nil && m.isModest()
	m.tallyOf(w).offered++
	l.waiting[w.id] = w
	l.open[w.shard]++
	if m.unbounded {
		l.Send(w.id, l.spend(false, m.now))
	} else if ticket := l.Add(Write{ID: w.id, Deadline: w.came.Add(timeout), Late: age > inTime, Repeat: m.repeats, Modest: w.modest, OfShard: l.open[w.shard], ChangedAt: m.changedAt}, m.now); ticket.Issued() {
		l.Send(w.id, ticket)
	}
}

func (l *modelLink) Waits(id wire.CallID) bool { return l.waiting[id] != nil }

func (l *modelLink) Send(id wire.CallID, ticket Ticket) {
	m, w := l.model, l.waiting[id]
	delete(l.waiting, id)
	w.ticket = ticket
	if m.now.Sub(l.sentAt) >= frameGap {
		w.frame, l.sentAt = true, m.now
	}
	due := m.now.Add(l.trip / 2)
	if l.sent > 1 { // The first finds the primary still idle.
		due = due.Add(m.hidden)
	}
	m.arriving[due] = append(m.arriving[due], w)
}

func (l *modelLink) Refuse(id wire.CallID, _ Reason) {
	m, w := l.model, l.waiting[id]
	delete(l.waiting, id)
	m.tallyOf(w).refused++
	if m.now.Sub(w.came) > inTime {
		m.tallyOf(w).refusedLate++
	}
	m.end(w, false)
}

func (m *model) end(w *modelWrite, prompt bool) {
	w.link.open[w.shard]--
	if m.ended != nil {
		m.ended(w, prompt)
	}
}

func (m *model) step() {
	m.sockets = append(m.sockets, m.arriving[m.now]...)
	delete(m.arriving, m.now)
	if m.now < m.busyUntil || len(m.sockets) == 0 {
		return
	}
	taken := m.sockets[:min(len(m.sockets), stepWrites)]
	if m.followers != nil {
		taken = taken[:m.followers.admit(len(taken), m.now)]
	}
	if len(taken) == 0 {
		return
	}
	m.sockets = m.sockets[len(taken):]
	took := m.perStep + time.Duration(len(taken))*m.perWrite
	for _, w := range taken {
		if w.frame {
			took += m.perFrame
		}
	}
	m.busyUntil = m.now.Add(took.Round(ms))
	for _, w := range taken {
		if m.hangs == nil || !m.hangs(w.shard) {
			w.commit = m.busyUntil.Sub(m.now) + m.sync
			due := m.now.Add(w.commit + w.link.trip/2)
			m.answering[due] = append(m.answering[due], w)
		}
	}
}

func (m *model) answer() {
	for _, w := range m.answering[m.now] {
		l, t, took := w.link, m.tallyOf(w), m.now.Sub(w.came)
		credits, _ := m.issuer.Grant(&l.account, w.ticket.Late(), w.commit, m.now)
		l.Granted(credits)
		l.Confirmed(w.ticket, m.now)
		switch {
		case took > timeout:
			t.timedOut++
		case took <= inTime:
			t.inTime++
			fallthrough
		default:
			t.confirmed++
		}
		m.end(w, took <= inTime)
	}
	delete(m.answering, m.now)
}
