package route

import (
	"context"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// openQuery returns a query that has been sent to some nodes. The router's lock is held until the test ends.
func openQuery(t *testing.T, nodes int) (*Router, *call) {
	r := New(newFakeCluster(t).layout.Load(), Options{Region: "near"})
	t.Cleanup(r.Close)
	r.mu.Lock()
	t.Cleanup(r.unlock)
	c := r.newCall(get("k"), Plan{Timeout: time.Minute}, ReceiverFunc(func(*Result) {}), r.now())
	c.query = true
	r.calls.add(c)
	r.count(c, +1)
	for range nodes {
		c.attempts = append(c.attempts, attempt{peer: &peer{conn: &connection{}}, stage: sent})
	}
	return r, c
}

func sayWorking(r *Router, c *call, attempt int, now shard.Instant) {
	r.answered(c.attempts[attempt].peer, &wire.Response{Call: c.id, Verb: wire.Get, Refusal: wire.Refusal{Code: wire.Working}}, now)
}

func TestASlowQueryIsNotRepeatedOnEveryCopy(t *testing.T) {
	r, c := openQuery(t, 2)
	now := c.began
	for range 100 {
		sayWorking(r, c, 0, now)
		sayWorking(r, c, 1, now)
		now = now.Add(workingGap - time.Millisecond)
		if r.hedge(c, now); c.waiting() != 1 {
			t.Fatalf("after %v it is open on %d nodes", now.Sub(c.began), c.waiting())
		}
	}
	if c.attempts[0].peer.conn.withdrawals != nil || c.attempts[1].peer.conn.withdrawals == nil {
		t.Error("it was not withdrawn from just the node that began later")
	}
	if r.hedge(c, now.Add(time.Millisecond)); c.waiting() != 2 {
		t.Fatal("it waits for a node that has fallen silent")
	}
	sayWorking(r, c, 2, now)
	if got := c.leftAloneUntil().Sub(now); got != stalledQuery {
		t.Errorf("with two nodes at work, a third is asked after %v", got)
	}
}

func TestAQueryIsWithdrawnFromItsNodeHoweverItsCallerLeaves(t *testing.T) {
	for name, leave := range map[string]func(*Router, *call){
		"cancelled": func(r *Router, c *call) { r.abandon(c, context.Canceled) },
		"timed out": func(r *Router, c *call) {
			c.deadline = c.began
			r.abandon(c, context.DeadlineExceeded)
		},
		"no audience": func(r *Router, c *call) {
			c.plan.Audience = func() bool { return false }
			sayWorking(r, c, 0, c.began)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, c := openQuery(t, 1)
			conn := c.attempts[0].peer.conn
			if leave(r, c); conn.withdrawals == nil {
				t.Error("the node was not told")
			}
		})
	}
}
