// Go 1.26 can crash if timers of virtual time fire on several threads under the race detector.
// See journal/fair-runs.md.
//go:build !race

package route

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// sentRead is what a node was asked.
type sentRead struct {
	key    string
	after  shard.Position
	maxAge time.Duration
}

// merging is a router whose frames wait for leave, and its one follower. That has answered at position 9.
type merging struct {
	*Router
	node  *fakeNode
	leave func()

	mu   sync.Mutex
	sent []sentRead
}

func newMerging(t *testing.T, answer behaviour) *merging {
	f, held := newRegion(t, 2), make(chan struct{})
	m := &merging{node: f.nodes[3], leave: sync.OnceFunc(func() { close(held) })}
	t.Cleanup(m.leave)
	var holding atomic.Bool
	m.Router = f.dial(t, Options{Region: "near", Prefer: m.node.id, Merge: true, Gather: func() {
		if holding.Load() {
			<-held
		}
	}})
	_, first := m.read(sentRead{"hot", 9, shard.MaxAge})
	<-first
	holding.Store(true)
	m.node.behave(func(req *wire.Request, response *wire.Response) bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		if req.Verb == wire.Get {
			m.sent = append(m.sent, sentRead{string(req.Keys[0]), req.After, req.MaxAge})
		}
		return answer(req, response)
	})
	return m
}

func (m *merging) read(s sentRead) (wire.CallID, waiter) {
	req := get(s.key)
	req.After, req.MaxAge = s.after, s.maxAge
	return begin(m.Router, req, Plan{})
}

func (m *merging) wantSent(t *testing.T, want ...sentRead) {
	t.Helper()
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.sent) != len(want) || slices.ContainsFunc(want, func(s sentRead) bool { return !slices.Contains(m.sent, s) }) {
		t.Errorf("the node was asked %v, and not %v", m.sent, want)
	}
}

func answering(*wire.Request, *wire.Response) bool { return true }

func TestEqualReadsLeaveAsOneWithTheStrictestBounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const almost = shard.MaxAge - time.Millisecond
		m := newMerging(t, answering)
		reads := []sentRead{
			{"hot", 0, shard.MaxAge}, {"hot", 0, almost}, {"hot", 9, shard.MaxAge}, // These share a request.
			{"hot", 0, 0}, {"hot", 0, 0}, // So do these, which must not make the others wait.
			{"hot", 500, shard.MaxAge}, // No node has named this position.
			{"{hot}2", 0, shard.MaxAge},
		}
		var waiters []waiter
		for _, s := range reads {
			_, w := m.read(s)
			waiters = append(waiters, w)
		}
		m.leave()
		for i, w := range waiters {
			result := <-w
			if result.Err != nil || string(result.Response.Rows[0].Value) != reads[i].key || result.Response.Position < reads[i].after {
				t.Errorf("read %d got %+v", i, result)
			}
		}
		m.wantSent(t, sentRead{"hot", 9, almost}, sentRead{"hot", 0, 0}, sentRead{"hot", 500, shard.MaxAge}, sentRead{"{hot}2", 0, shard.MaxAge})
		if merged := m.Traffic().Merged; merged != 3 {
			t.Errorf("it counts %d merged reads", merged)
		}
	})
}

func TestAReadJoinsNoRequestThatHasLeftAndOutlivesTheOneThatItJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		m, read := newMerging(t, func(*wire.Request, *wire.Response) bool { <-release; return true }), sentRead{"hot", 0, shard.MaxAge}
		first, cancelled := m.read(read)
		_, joined := m.read(read)
		m.leave()
		synctest.Wait()
		_, later := m.read(read)
		m.Cancel(first, context.Canceled)
		wantCode(t, <-cancelled, wire.Unavailable)
		close(release)
		for _, w := range []waiter{joined, later} {
			if result := <-w; result.Err != nil || result.Node != m.node.id {
				t.Errorf("got %+v", result)
			}
		}
		m.wantSent(t, read, read)
	})
}

func TestMergedReadsAllGoOnAfterARefusalOrSilence(t *testing.T) {
	for _, answer := range []behaviour{refusing(wire.Stale), silent} {
		synctest.Test(t, func(t *testing.T) {
			m := newMerging(t, answer)
			var waiters []waiter
			for range 5 {
				_, w := m.read(sentRead{"hot", 0, shard.MaxAge})
				waiters = append(waiters, w)
			}
			m.leave()
			for _, w := range waiters {
				if result := <-w; result.Err != nil || result.Node == m.node.id {
					t.Errorf("got %+v", result)
				}
			}
		})
	}
}
