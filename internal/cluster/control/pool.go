package control

import (
	"context"
	"errors"
	"fmt"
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
	endpoints []*endpoint
	extraTime time.Duration
	frugal    atomic.Bool
	preferred atomic.Int32 // The endpoint that is nearest, connected first, or has answered in its place.
	answered  atomic.Int32 // The endpoint that won the last race.
	strain    atomic.Int32 // Queued calls that have timed out since a quick answer.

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
	p := &pool{extraTime: o.extraTime, connected: make(chan struct{}), called: make(chan struct{}, 1), failed: make(chan struct{}, 1), stop: stop}
	p.unsure, p.suggested = make(chan struct{}, 1), make(chan []string, 1)
	p.calledAt.Store(new(time.Time))
	for _, addr := range o.Endpoints {
		e, err := newEndpoint(addr, o)
		if err != nil {
			p.close()
			return nil, fmt.Errorf("control store address %q is not HOST:PORT: %w", addr, err)
		}
		p.endpoints = append(p.endpoints, e)
	}
	if p.frugal.Store(o.Frugal); o.Frugal { // So the clients of a member that fails spread over the others too.
		rand.Shuffle(len(p.endpoints), func(i, j int) { p.endpoints[i], p.endpoints[j] = p.endpoints[j], p.endpoints[i] })
	}
	for i, e := range p.endpoints {
		go e.keepWarm(func() bool { return p.keeps(e) }, func() { p.announce(int32(i)); signal(p.unsure) }, func() { signal(p.failed); signal(p.unsure) })
		if o.Examines {
			go e.keepExamining(ctx)
		}
	}
	go p.redial(ctx)
	go p.tidy(ctx)
	if len(p.endpoints) > 1 || o.Logger != nil { // Otherwise the client is meant for one member.
		go p.followMembers(ctx, o.recognize, o.Logger)
	}
	return p, nil
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (p *pool) close() {
	p.stop()
	for _, e := range p.endpoints {
		_ = e.conn.Close()
	}
}

// announce reports that an endpoint has connected. The first is probably the nearest,
// so a fleet's calls and watches spread over the members.
func (p *pool) announce(i int32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current().conn.GetState() != connectivity.Ready {
		p.preferred.Store(i)
	}
	close(p.connected)
	p.connected = make(chan struct{})
}

// redial paces the dials of failing members. A node whose shards are healthy makes no
// calls, so an outage costs it little. No failover waits for a frugal one sooner than VouchGrace.
func (p *pool) redial(ctx context.Context) {
	for pause, turn := minRedial, rand.N(len(p.endpoints)); ctx.Err() == nil; {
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
			for i, e := range p.endpoints {
				if eager || i == turn%len(p.endpoints) {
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
	if len(p.failing()) == len(p.endpoints) {
		select {
		case <-connected:
		case <-ctx.Done():
		}
	}
}

// failing returns the addresses whose last dial has failed.
func (p *pool) failing() (addrs []string) {
	for _, e := range p.endpoints {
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
	for _, e := range c.pool.endpoints {
		if e.conn.GetState() == connectivity.TransientFailure || e.silent() {
			if addrs = append(addrs, e.addr()); !e.silent() && c.hearing.outdates(e.failedAt.Load()) {
				outdated++
			}
		}
	}
	if cut = 2*(len(addrs)-outdated) >= len(c.pool.endpoints); cut { // Without a quorum, not even a sound member can take part.
		for _, e := range c.pool.endpoints {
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

func (p *pool) current() *endpoint { return p.endpoints[p.preferred.Load()] }

func (p *pool) fromPreferred() []*endpoint {
	first := p.preferred.Load()
	return slices.Concat(p.endpoints[first:], p.endpoints[:first])
}

// proven is for a call that follows a race, and goes to one member. The preferred one may only have been quick to connect.
func (p *pool) proven() *endpoint { return p.endpoints[p.answered.Load()] }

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

// race sends t to the preferred endpoint, and to one more each time that one
// fails or hedgeAfter passes. The first answer wins.
func (p *pool) race(ctx context.Context, t txn, timeout, hedgeAfter time.Duration) (*clientv3.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout+p.extraTime)
	defer cancel()
	if p.noteCall(); p.frugal.Load() {
		hedgeAfter = max(hedgeAfter, frugalHedge)
	}
	type result struct {
		from  int32
		reply *clientv3.TxnResponse
		err   error
	}
	count, first := int32(len(p.endpoints)), p.preferNearest()
	results := make(chan result, count)
	var sent, failed int32
	began := time.Now()
	for {
		var hedge <-chan time.Time
		if sent < count {
			to := (first + sent) % count
			go func() {
				reply, err := p.endpoints[to].commit(ctx, t)
				results <- result{to, reply, err}
			}()
			sent++
			hedge = time.After(hedgeAfter)
		}
		select {
		case <-hedge:
		case r := <-results:
			if r.err == nil {
				p.answered.Store(r.from)
				p.passOver(first, r.from)
				return r.reply, nil
			}
			if failed++; failed == count || ctx.Err() != nil {
				p.passOver(first, (first+1)%count)
				return nil, r.err
			}
			if failed == count/2+1 && hedgeAfter == hedgeDelay && t.onlyReads() { // An election has failed it, and the rest may be cut off.
				cutOff := time.AfterFunc(callTimeout+p.extraTime-time.Since(began), cancel)
				defer cutOff.Stop()
			}
		}
	}
}
