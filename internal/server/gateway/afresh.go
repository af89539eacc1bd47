package gateway

import (
	"context"
	"sync"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// afresh holds the questions that the gateway answers only once it has brought its layout up to a node's. That keeps one that
// was cut off during a restore from confirming homes which the restore has replaced. All that wait share one call to a node.
type afresh struct {
	mu      sync.Mutex
	waiting map[*goClient][]question // For the next call, since the open one began before they came.
	asking  bool
}

type question struct {
	ticket
	have shard.LayoutVersion
}

// askAfresh answers a question after the next call to a node.
func (c *goClient) askAfresh(q question) {
	a := &c.afresh
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.waiting == nil {
		a.waiting = map[*goClient][]question{}
	}
	a.waiting[c] = append(a.waiting[c], q)
	if !a.asking {
		a.asking = true
		go c.answerAfresh()
	}
}

// forget drops the questions of a client that has hung up.
func (a *afresh) forget(c *goClient) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.waiting, c)
}

// next returns all the questions that wait. If there are none, the caller must stop asking.
func (a *afresh) next() map[*goClient][]question {
	a.mu.Lock()
	defer a.mu.Unlock()
	waiting := a.waiting
	a.waiting, a.asking = nil, len(waiting) > 0
	return waiting
}

func (s *goClients) answerAfresh() {
	for waiting := s.afresh.next(); len(waiting) > 0; waiting = s.afresh.next() {
		_, failed := s.router.Homes(context.Background(), "", route.Plan{Timeout: untoldTimeout})
		for c, questions := range waiting {
			for _, q := range questions {
				c.answerQuestion(q, failed)
			}
		}
		s.answers.flush()
	}
}

func (c *goClient) answerQuestion(q question, failed *route.Error) {
	out := wire.Response{Call: q.call, Verb: q.verb}
	switch {
	case failed != nil:
		out.Refusal = failed.Refusal
	case c.conn.Backlog() > clientBacklog: // The answers can be large, and one that does not read must not hold up the others.
		out.Refusal = *errManyCalls
	default:
		c.describe(&wire.Request{Verb: q.verb, Version: q.have}, &out)
	}
	c.places.free(q.ticket)
	c.answers.add(&c.outbox, &out)
}
