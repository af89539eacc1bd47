package route

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func (f *fakeCluster) node(id shard.NodeID) *fakeNode { return f.nodes[id[1]-'0'] }

// through writes, and returns the forwarder that the next write would take.
func through(t *testing.T, r *Router) shard.NodeID {
	t.Helper()
	if node := must(t, r, put("k")); node != "n0" {
		t.Fatalf("%s is said to have confirmed the write", node)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.wayOf(put("k").Shard).ID
}

func (f *fakeCluster) crowd(t *testing.T, size int) (clients []*Router) {
	for i := range size {
		r := New(f.layout.Load(), Options{Region: f.layout.Load().Distances.Regions[i%2]})
		t.Cleanup(r.Close)
		clients = append(clients, r)
	}
	return clients
}

func TestMembersHaveAsManyConnectionsWithAnyNumberOfClients(t *testing.T) {
	f := newFakeCluster(t)
	clients := f.crowd(t, 100)
	writeFromAll := func() {
		var writers sync.WaitGroup
		for i, r := range clients {
			writers.Go(func() {
				if err := r.Do(t.Context(), put(fmt.Sprint(i)), Plan{}).Err; err != nil {
					t.Error(err)
				}
			})
		}
		writers.Wait()
	}
	writeFromAll()
	f.nodes[0].behave(silent)
	time.AfterFunc(3*slowWrite, func() { f.elect(2, "n1", "n2") })
	writeFromAll()
	for _, member := range f.nodes[:3] {
		if all, bundles := member.clients.Load(), member.bundles.Load(); all != 2 || bundles != 1 {
			t.Errorf("%s had %d connections, %d of them bundles; want one from each region, and the far one a bundle", member.id, all, bundles)
		}
	}
	if got := len(f.nodes[1].seen()); got != len(clients) {
		t.Errorf("the new primary got %d writes from %d clients", got, len(clients))
	}
}

func TestAWriteLeavesAForwarderThatFails(t *testing.T) {
	faults := map[string]func(*fakeNode){
		"dead":   (*fakeNode).kill,
		"silent": func(n *fakeNode) { n.behave(silent) },
		"no copy": func(n *fakeNode) {
			n.behave(func(_ *wire.Request, r *wire.Response) bool { r.Code = wire.NoCopy; return true })
		},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeCluster(t)
			r := f.dial(t, Options{})
			first := through(t, r)
			fault(f.node(first))
			if next := through(t, r); next == first || next < "n3" || next > "n5" {
				t.Fatalf("after %s, the write went through %s", first, next)
			}
			if again := f.nodes[0].seen(); len(again) != 2 || name == "silent" && !again[1].Repeat {
				t.Fatalf("the primary saw %v", again)
			}
		})
	}
}

func TestWritesReturnToTheFirstForwarder(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	first := through(t, r)
	f.node(first).behave(silent)
	through(t, r)
	f.node(first).heal()
	eventually(t, "writes are back", func() bool { return through(t, r) == first })
}

func TestAForwarderThatBecomesAMemberLosesItsClients(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	first := through(t, r)
	f.elect(2, "n0", "n1", first)
	eventually(t, "writes take another follower", func() bool { return through(t, r) != first })
}

func TestAWriteGoesDirectlyIfNoForwarderReachesThePrimary(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	for _, n := range f.nodes[3:] { // They never hear of the takeover.
		n.forwarder.Learn(shard.Config{Shard: put("k").Shard, Epoch: 9, Members: []shard.Member{{Node: "n7"}, {Node: "n6"}}})
	}
	f.nodes[7].behave(silent)
	r := f.dial(t, Options{})
	if result := r.Do(t.Context(), put("k"), Plan{Timeout: 10 * time.Second}); result.Err != nil || result.Node != "n0" {
		t.Fatalf("got %v from %s", result.Err, result.Node)
	}
}

func TestCallersWhoGiveUpEarlyLeaveForwardersThatAreCutOff(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	through(t, r)
	f.nodes[0].behave(silent)
	f.config.Store(&shard.Config{Epoch: 2, Members: []shard.Member{{Node: "n1"}, {Node: "n2"}}}) // No follower hears of it.
	eventually(t, "a write succeeds", func() bool { return r.Do(t.Context(), put("k"), Plan{Timeout: time.Second}).Err == nil })
	if node := must(t, r, put("k")); node != "n1" {
		t.Fatalf("%s confirmed the next write", node)
	}
}

// Such a forwarder cannot tell how long ago its client gave up.
func TestAForwarderWhoseClockStoppedSendsNoOlderWrite(t *testing.T) {
	f := newFakeCluster(t)
	forwarder := f.nodes[3].forwarder
	must(t, forwarder, put("k"))
	held := put("k")
	held.Forward = forwarder.now()
	forwarder.mu.Lock()
	k, now := &forwarder.peers["n0"].conn.clock, forwarder.now()
	k.observe(sample{now, k.lastRead.Add(3 * time.Minute), now + 1})
	forwarder.mu.Unlock()
	done := make(waiter, 1)
	forwarder.Forward(held, done)
	if wantCode(t, <-done, wire.Unavailable); len(f.nodes[0].seen()) != 1 {
		t.Fatal("the primary got the write")
	}
}

func TestRetriesDoNotGrowWithTheCallsThatWait(t *testing.T) {
	t.Parallel()
	const calls, outage = 2000, 2 * time.Second
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	for _, n := range f.nodes {
		n.behave(refusing(wire.Stale))
	}
	var waiting []waiter
	for range calls {
		_, done := begin(r, get("k"), Plan{})
		waiting = append(waiting, done)
	}
	time.Sleep(outage)
	var asked int64
	for _, n := range f.nodes {
		asked += n.reads.Load()
	}
	if asked > calls*5/4 {
		t.Errorf("%d calls made %d attempts", calls, asked)
	}
	for _, n := range f.nodes {
		n.heal()
	}
	if slices.ContainsFunc(waiting, func(done waiter) bool { return (<-done).Err != nil }) {
		t.Error("a read failed after the outage")
	}
}

func TestAThinClientSavesUpNoRetries(t *testing.T) {
	now := shard.Instant(time.Hour)
	b := newBudget(now)
	for range 100_000 { // 10 calls a second, for hours.
		now = now.Add(100 * time.Millisecond)
		b.earn(now)
	}
	if b.tokens > idleRetries+11 {
		t.Fatalf("it may retry %.0f times", b.tokens)
	}
}

// One write finds the way for all. The others must not sit out the forwarder again, nor return to it.
func TestEveryShardLeavesForwardersThatAreCutOff(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	through(t, r)
	old := *f.config.Load()
	cutOff := func(req *wire.Request, response *wire.Response) bool {
		response.Config.Epoch, response.Config.Members = old.Epoch, old.Members
		return refusing(wire.Unavailable)(req, response) && req.Forward == 0
	}
	f.nodes[0].behave(cutOff)
	for _, n := range f.nodes[3:] {
		n.behave(cutOff)
	}
	f.config.Store(&shard.Config{Epoch: 2, Members: []shard.Member{{Node: "n1"}, {Node: "n2"}}})
	var waiting []waiter
	for id := range shard.ID(fakeShards) {
		_, done := begin(r, put(string(shard.KeyIn(id, fakeShards))), Plan{Timeout: patient})
		waiting = append(waiting, done)
	}
	eventually(t, "a write succeeds", func() bool { return r.Do(t.Context(), put("k"), Plan{Timeout: time.Second}).Err == nil })
	for id, done := range waiting {
		if result := <-done; result.Err != nil || result.Node != "n1" {
			t.Errorf("shard %d: got %v from %s", id, result.Err, result.Node)
		}
	}
}

func TestOnlyARegionsUsualForwarderOpensBundles(t *testing.T) {
	f := newFakeClusterOf(t, 10)
	for _, n := range f.nodes[6:] {
		must(t, n.forwarder, put("k"))
	}
	if all, bundles := f.nodes[0].clients.Load(), f.nodes[0].bundles.Load(); all != 4 || bundles != 1 {
		t.Errorf("four far followers opened %d links to the primary, %d of them bundles; want one each, and one bundle", all, bundles)
	}
}
