package control

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"google.golang.org/grpc/connectivity"
)

// The addresses that a node is given are only where it begins. It adds the members by which the store
// grows, and keeps what it has learned for its next start. It never has more endpoints than the store
// has voters, since Unreached takes half of them for a cut.

// Learned is how the members that a client uses differ from those that it was given.
type Learned struct {
	// Given is what Options.Endpoints was. The rest holds only while the operator gives the same.
	Given []string          `json:"given"`
	Moved map[string]string `json:"moved,omitempty"` // From an address in Given.
	Added []string          `json:"added,omitempty"`
}

func (l Learned) equal(o Learned) bool {
	return slices.Equal(l.Given, o.Given) && maps.Equal(l.Moved, o.Moved) && slices.Equal(l.Added, o.Added)
}

// firstEndpoints returns those that a pool starts with. After an error, the caller closes them.
func (o Options) firstEndpoints() (endpoints []*endpoint, err error) {
	learned := o.Learned
	if !slices.Equal(learned.Given, o.Endpoints) {
		learned = Learned{}
	}
	for i, addr := range slices.Concat(o.Endpoints, learned.Added) {
		e, err := newEndpoint(addr, o)
		if err != nil {
			return endpoints, fmt.Errorf("control store address %q is not HOST:PORT: %w", addr, err)
		}
		e.added = i >= len(o.Endpoints)
		if to, moved := learned.Moved[addr]; moved {
			e.moved.Store(&to)
		}
		endpoints = append(endpoints, e)
	}
	return endpoints, nil
}

func (p *pool) learned() Learned {
	l := Learned{Given: p.options.Endpoints, Moved: map[string]string{}}
	for _, e := range p.all() {
		if e.added {
			l.Added = append(l.Added, e.addr())
		} else if e.addr() != e.given {
			l.Moved[e.given] = e.addr()
		}
	}
	if len(l.Added)+len(l.Moved) == 0 {
		return Learned{}
	}
	slices.Sort(l.Added)
	return l
}

// addListed adds the members that the pool lacks. Each must first answer at its listed address, which may not be reachable from here.
func (p *pool) addListed(ctx context.Context, list memberList) {
	if len(list.addrs) <= len(p.all()) {
		return
	}
	var known []string // Perhaps under another name.
	for _, e := range p.all() {
		known = append(known, e.addr(), e.listMembers(ctx).speaker)
	}
	for _, addr := range list.addrs {
		if len(p.all()) < len(list.addrs) && !slices.Contains(known, addr) && p.options.recognize(ctx, []string{addr}) == list.store {
			p.add(ctx, addr)
		}
	}
}

func (p *pool) add(ctx context.Context, addr string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if ctx.Err() != nil { // The pool has been closed.
		return
	}
	e, err := newEndpoint(addr, p.options)
	if err != nil {
		return
	}
	e.added = true
	p.endpoints.Store(new(append(slices.Clip(p.all()), e)))
	p.start(ctx, e)
}

// dropUnlisted gives up the added members that have left the store.
func (p *pool) dropUnlisted(list memberList) {
	for _, e := range p.all() {
		if e.added && !slices.Contains(list.addrs, e.addr()) && e.conn.GetState() != connectivity.Ready {
			p.drop(e)
		}
	}
}

// dropStrangers gives up the added addresses that another store has taken over, as one may while a node is down.
func (p *pool) dropStrangers(ctx context.Context) {
	if !slices.ContainsFunc(p.all(), func(e *endpoint) bool { return e.added }) {
		return
	}
	byStore := map[types.ID][]*endpoint{}
	for _, e := range p.all() {
		if e.conn.GetState() == connectivity.Ready {
			store := e.listMembers(ctx).store
			byStore[store] = append(byStore[store], e)
		}
	}
	if delete(byStore, 0); len(byStore) < 2 {
		return
	}
	for store, endpoints := range byStore {
		if p.options.recognize(ctx, []string{endpoints[0].addr()}) != store {
			continue
		}
		delete(byStore, store)
		for _, e := range slices.Concat(slices.Collect(maps.Values(byStore))...) {
			if e.added {
				p.drop(e)
			}
		}
		return
	}
}

func (p *pool) drop(e *endpoint) {
	p.mu.Lock()
	defer p.mu.Unlock()
	others := p.from(e)[1:]
	p.endpoints.Store(&others)
	p.preferred.CompareAndSwap(e, others[0])
	p.answered.CompareAndSwap(e, others[0])
	_ = e.conn.Close()
}
