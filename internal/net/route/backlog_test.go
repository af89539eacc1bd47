package route

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/wire"
)

const pileSize = 2000

// pileUp begins reads of keys that start with "old", and returns once they are all late.
func pileUp(r *Router) (pile []waiter) {
	for i := range pileSize {
		_, w := begin(r, get(fmt.Sprint("old", i)), Plan{Timeout: time.Minute})
		pile = append(pile, w)
	}
	time.Sleep(troubledAfter + maxPause)
	return pile
}

func TestNewReadsPassThoseThatAnOutageHasLeft(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	for _, n := range f.nodes {
		n.behave(refusing(wire.Stale))
	}
	pileUp(r)
	eventually(t, "every refusal has come", func() bool {
		r.mu.Lock()
		defer r.unlock()
		dozing := 0
		for _, c := range r.calls.all() {
			if c.dozing && c.waiting() == 0 {
				dozing++
			}
		}
		return dozing > pileSize*9/10
	})
	var mu sync.Mutex
	queued := map[string]bool{}
	for _, n := range f.nodes {
		n.behave(func(req *wire.Request, _ *wire.Response) bool {
			if req.Verb != wire.Get || !strings.HasPrefix(string(req.Keys[0]), "old") {
				return true
			}
			mu.Lock()
			defer mu.Unlock()
			queued[string(req.Keys[0])] = true
			return false
		})
	}
	for i := range 100 {
		must(t, r, get(fmt.Sprint("new", i)))
	}
	eventually(t, "the pile waits in the client", func() bool {
		must(t, r, get("new"))
		r.mu.Lock()
		defer r.unlock()
		return len(r.groups[0].backlog.waiting) > pileSize*9/10
	})
	mu.Lock()
	defer mu.Unlock()
	if len(queued) > pileSize/4 {
		t.Errorf("%d of %d late reads went to nodes that had answered none", len(queued), pileSize)
	}
	for id := range r.gates {
		if ahead := r.gates[id].reads.queued(); ahead > pileSize/fakeShards/2 {
			t.Errorf("the gate of shard %d takes %d late reads for a queue", id, ahead)
		}
	}
}

func TestNodesWithRoomServeEveryReadThatAnOutageHasLeft(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	for _, n := range f.nodes {
		n.behave(refusing(wire.Stale))
	}
	pile := pileUp(r)
	for _, n := range f.nodes {
		n.heal()
	}
	for _, w := range pile {
		if result := <-w; result.Err != nil {
			t.Fatal(result.Err)
		}
	}
	r.mu.Lock()
	defer r.unlock()
	if b := r.groups[0].backlog; len(b.waiting) > 0 || b.inFlight != 0 || r.openReads < 0 {
		t.Errorf("%d wait, %d are in flight and %d are open", len(b.waiting), b.inFlight, r.openReads)
	}
	for id := range r.gates {
		if late := r.gates[id].reads.late.Load(); late != 0 {
			t.Errorf("the gate of shard %d still counts %d late reads", id, late)
		}
	}
}

func TestAConnectionThatOpensLateSendsOnlyAWindowOfItsPile(t *testing.T) {
	t.Parallel()
	r := New(newFakeCluster(t).layout.Load(), Options{Region: "near"})
	defer r.Close()
	r.mu.Lock()
	defer r.unlock()
	now := r.now()
	p := r.reader(r.groups[0], now)
	p.conn = &connection{wake: make(chan struct{}, 1), release: time.NewTimer(time.Hour), cancel: func() {}}
	for range pileSize {
		r.start(r.newCall(get("old"), Plan{}, make(waiter, 1), now), now)
	}
	now = now.Add(2 * troubledAfter)
	r.start(r.newCall(get("new"), Plan{}, make(waiter, 1), now), now)
	r.recallLate(p, now)
	b := &r.groups[0].backlog
	if b.inFlight > pileSize/lateShare+1 || p.inFlight != b.inFlight+1 || b.inFlight+len(b.waiting) != pileSize {
		t.Errorf("%d reads would leave, %d of them late, and %d wait", p.inFlight, b.inFlight, len(b.waiting))
	}
}

func TestTheWindowOfLateReadsFollowsTheirQueue(t *testing.T) {
	t.Parallel()
	r := New(newFakeCluster(t).layout.Load(), Options{Region: "near"})
	defer r.Close()
	var b backlog
	p, now := r.reader(r.groups[0], r.now()), r.now()
	serve := func(reads int, took time.Duration) float64 {
		for range reads {
			c := r.newCall(get("old"), Plan{}, make(waiter, 1), now)
			c.kept = lateRead{backlog: &b, leftAt: now}
			r.lateReadServed(c, p, now.Add(took))
		}
		return b.size()
	}
	if got := serve(100, time.Millisecond); got != leastLateWindow+100 {
		t.Errorf("100 prompt answers made room for %v", got)
	}
	if got := serve(1000, queuedDelay); got != leastLateWindow {
		t.Errorf("a standing queue left room for %v", got)
	}
	b, r.reach = backlog{}, time.Second
	if got := serve(100, 2*queuedDelay); got != leastLateWindow+100 {
		t.Errorf("a caller far outside the regions got room for %v", got)
	}
}
