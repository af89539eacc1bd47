package control

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/connectivity"
)

// maxStrain is how often the timeout of a queued call may double.
const maxStrain = 2

// txn is an etcd transaction that can be sent to any endpoint, more than once.
type txn struct {
	when            []clientv3.Cmp
	then, otherwise []clientv3.Op
}

func (t txn) onlyReads() bool {
	return !slices.ContainsFunc(t.then, func(op clientv3.Op) bool { return !op.IsGet() })
}

// pool chooses among the members itself. etcd's own client spreads calls over
// all of them, and keeps sending a share to one that is paused.
type pool struct {
	options    Options
	endpoints  atomic.Pointer[[]*endpoint] // Replaced whole, under mu.
	frugal     atomic.Bool
	preferred  atomic.Pointer[endpoint]  // The one that is nearest, connected first, or has answered in its place.
	answered   atomic.Pointer[endpoint]  // The one that won the last race.
	answeredAt atomic.Pointer[time.Time] // Nil until one has.
	took       atomic.Int64              // How long that answer took.
	strain     atomic.Int32              // Queued calls that have timed out since a quick answer.

	calledAt  atomic.Pointer[time.Time]
	called    chan struct{} // Gets a value for a call,
	failed    chan struct{} // and this for a connection that starts to fail.
	unsure    chan struct{} // Gets a value when the members may have changed.
	suggested chan []string
	listed    atomic.Pointer[[]string]
	stop      context.CancelFunc

	mu        sync.Mutex
	connected chan struct{} // Closed and replaced when any endpoint connects.
}

func newPool(o Options) (*pool, error) {
	if len(o.Endpoints) == 0 {
		return nil, errors.New("no address of the control store was given")
	}
	ctx, stop := context.WithCancel(context.Background())
	p := &pool{options: o, connected: make(chan struct{}), called: make(chan struct{}, 1), failed: make(chan struct{}, 1), stop: stop}
	p.unsure, p.suggested = make(chan struct{}, 1), make(chan []string, 1)
	p.calledAt.Store(new(time.Time))
	endpoints, err := o.firstEndpoints()
	p.endpoints.Store(&endpoints)
	if err != nil {
		p.close()
		return nil, err
	}
	if p.frugal.Store(o.Frugal); o.Frugal { // So the clients of a member that fails spread over the others too.
		rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	}
	p.preferred.Store(endpoints[0])
	p.answered.Store(endpoints[0])
	for _, e := range endpoints {
		p.start(ctx, e)
	}
	go p.redial(ctx)
	go p.tidy(ctx)
	if len(endpoints) > 1 || o.Logger != nil { // Otherwise the client is meant for one member.
		go p.followMembers(ctx)
	}
	return p, nil
}

func (p *pool) all() []*endpoint { return *p.endpoints.Load() }

// start keeps an endpoint connected until it is closed.
func (p *pool) start(ctx context.Context, e *endpoint) {
	ctx, closed := context.WithCancel(ctx)
	go func() {
		defer closed()
		e.keepWarm(func() bool { return p.keeps(e) }, func() { p.announce(e); signal(p.unsure) }, func() { signal(p.failed); signal(p.unsure) })
	}()
	if p.options.Examines {
		go e.keepExamining(ctx)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (p *pool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stop()
	for _, e := range p.all() {
		_ = e.conn.Close()
	}
}

// announce reports that an endpoint has connected. The first is probably the nearest,
// so a fleet's calls and watches spread over the members.
func (p *pool) announce(e *endpoint) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current().conn.GetState() != connectivity.Ready {
		p.preferred.Store(e)
	}
	close(p.connected)
	p.connected = make(chan struct{})
}

// redial paces the dials of failing members. A node whose shards are healthy makes no
// calls, so an outage costs it little. No failover waits for a frugal one sooner than VouchGrace.
func (p *pool) redial(ctx context.Context) {
	for pause, turn := minRedial, rand.N(len(p.all())); ctx.Err() == nil; {
		var due <-chan time.Time
		var called <-chan struct{}
		frugal := p.frugal.Load()
		eager := !frugal && time.Since(*p.calledAt.Load()) < eagerFor
		switch {
		case len(p.failing()) == 0:
		case eager:
			due, pause = time.After(pause-rand.N(pause/4)), min(pause*3/2, maxRedial)
		case frugal:
			due = time.After(idleRedial)
		default:
			due, called = time.After(idleRedial), p.called
		}
		select {
		case <-ctx.Done():
		case <-p.failed:
			pause = minRedial
		case <-called:
			pause = minRedial
		case <-due:
			turn++
			endpoints := p.all()
			for i, e := range endpoints {
				if eager || i == turn%len(endpoints) {
					e.redial()
				}
			}
		}
	}
}

// awaitAny waits while every connection is failing, since any call would fail at once.
func (p *pool) awaitAny(ctx context.Context) {
	p.mu.Lock()
	connected := p.connected
	p.mu.Unlock()
	if len(p.failing()) == len(p.all()) {
		select {
		case <-connected:
		case <-ctx.Done():
		}
	}
}

// failing returns the addresses whose last dial has failed.
func (p *pool) failing() (addrs []string) {
	for _, e := range p.all() {
		if e.conn.GetState() == connectivity.TransientFailure {
			addrs = append(addrs, e.addr())
		}
	}
	return addrs
}

// Unreached returns the members to which connections are failing or that give a sounding no good answer, and whether those are
// half of them or more, or WatchLayout finds no quorum behind them. A dial from before the store's return counts for no cut. It sends nothing.
func (c *Client) Unreached() (addrs []string, cut bool) {
	outdated := 0
	for _, e := range c.pool.all() {
		if e.conn.GetState() == connectivity.TransientFailure || e.silent() {
			if addrs = append(addrs, e.addr()); !e.silent() && c.hearing.outdates(e.failedAt.Load()) {
				outdated++
			}
		}
	}
	if cut = 2*(len(addrs)-outdated) >= len(c.pool.all()); cut { // Without a quorum, not even a sound member can take part.
		for _, e := range c.pool.all() {
			addrs = slices.DeleteFunc(addrs, func(addr string) bool { return addr == e.addr() && e.runsAside() })
		}
	}
	return addrs, cut || c.hearing.deaf()
}

// noteCall makes the pool dial its failing members eagerly.
func (p *pool) noteCall() {
	p.calledAt.Store(new(time.Now()))
	signal(p.called)
}

func (p *pool) current() *endpoint { return p.preferred.Load() }

func (p *pool) fromPreferred() []*endpoint { return p.from(p.current()) }

// from returns all endpoints, beginning with first unless that has just been dropped.
func (p *pool) from(first *endpoint) []*endpoint {
	endpoints := p.all()
	i := max(0, slices.Index(endpoints, first))
	return slices.Concat(endpoints[i:], endpoints[:i])
}

// proven is for a call that follows a race, and goes to one member. The preferred one may only have been quick to connect.
func (p *pool) proven() *endpoint { return p.answered.Load() }

// commit is for the calls that few make, and that a failover waits for.
func (p *pool) commit(ctx context.Context, t txn) (*clientv3.TxnResponse, error) {
	return p.race(ctx, t, callTimeout, hedgeDelay)
}

// queue is for the calls that every node makes. After one has timed out, the next wait
// longer and go to fewer members. Thousands of nodes that start together would otherwise
// keep the store busy with copies of calls that they have given up.
func (p *pool) queue(ctx context.Context, t txn) (*clientv3.TxnResponse, error) {
	strain, timeout, hedge := p.strain.Load(), callTimeout, hedgeDelay
	if strain > 0 {
		timeout <<= strain
		hedge = timeout / 2
	}
	began := time.Now()
	reply, err := p.race(ctx, t, timeout, hedge)
	if taken := time.Since(began); taken >= timeout {
		p.strain.Store(min(strain+1, maxStrain))
	} else if taken < callTimeout/2 && ctx.Err() == nil {
		p.strain.Store(0)
	}
	return reply, err
}

// moreLikelyBusyThanSilent reports that a member has just answered, or that none has yet, as after a loss of power.
// A cohort's transaction then goes to the others late. Each copy of a swap costs every member its work again,
// so the copies of many groups' swaps would make a slow store ever slower.
func (p *pool) moreLikelyBusyThanSilent(e *endpoint) bool {
	at := p.answeredAt.Load()
	return at == nil || p.proven() == e && time.Since(*at) < callTimeout
}

// queueing returns how long an answer may take now, judging by the one that has just come. It is zero if none has.
// A store that thousands of nodes call at once answers each late, and every copy of a call would add to that.
func (p *pool) queueing() time.Duration {
	if at := p.answeredAt.Load(); at == nil || time.Since(*at) >= callTimeout {
		return 0
	}
	return min(2*time.Duration(p.took.Load()), longestQueueing)
}

// awaitsOpening reports that no member has answered yet, as during the election that follows a loss of all power.
// A call that is slow then says nothing about the store's load, or about one member. A fleet's followers, which
// are frugal, back off all the same.
func (p *pool) awaitsOpening() bool { return p.answeredAt.Load() == nil && !p.frugal.Load() }

// race sends t to the preferred endpoint, and to one more each time that one
// fails or hedgeAfter passes. The first answer wins.
func (p *pool) race(caller context.Context, t txn, timeout, hedgeAfter time.Duration) (*clientv3.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(caller, timeout+p.options.extraTime)
	defer cancel()
	if p.noteCall(); p.frugal.Load() {
		hedgeAfter = max(hedgeAfter, frugalHedge)
	}
	type result struct {
		from  *endpoint
		reply *clientv3.TxnResponse
		took  time.Duration
		err   error
	}
	order := p.from(p.preferNearest())
	count, first := len(order), order[0]
	results := make(chan result, count)
	var sent, failed int
	pause, growth := hedgeAfter, time.Duration(1)
	if len(t.then) >= largeRead && p.moreLikelyBusyThanSilent(first) {
		pause, growth = max(pause, frugalHedge), 2
	}
	pause = max(pause, min(p.queueing(), timeout/2))
	began, opening := time.Now(), p.awaitsOpening()
	for {
		var hedge <-chan time.Time
		if sent < count {
			to := order[sent]
			go func() {
				sentAt := time.Now()
				reply, err := to.commit(ctx, t)
				results <- result{to, reply, time.Since(sentAt), err}
			}()
			sent++
			hedge, pause = time.After(pause), growth*pause
		}
		select {
		case <-hedge:
		case r := <-results:
			if r.err == nil {
				p.answered.Store(r.from)
				p.took.Store(int64(r.took))
				if p.answeredAt.Swap(new(time.Now())) == nil && opening {
					p.strain.Store(0)
				}
				p.passOver(first, r.from, opening)
				return r.reply, nil
			}
			if errors.Is(caller.Err(), context.Canceled) { // That is no member's fault.
				return nil, r.err
			}
			if failed++; failed == count || ctx.Err() != nil {
				p.passOver(first, order[1%count], opening)
				return nil, r.err
			}
			if failed == count/2+1 && hedgeAfter == hedgeDelay && t.onlyReads() { // An election has failed it, and the rest may be cut off.
				cutOff := time.AfterFunc(callTimeout+p.options.extraTime-time.Since(began), cancel)
				defer cutOff.Stop()
			}
		}
	}
}
