package route

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// timeouts are those of callers. The first ends before a write counts as slow, and the
// third just after a forwarder has held one for half of its time.
var timeouts = []time.Duration{200 * time.Millisecond, time.Second, 2 * time.Second, DefaultTimeout}

func putIn(id shard.ID) *wire.Request { return put(string(shard.KeyIn(id, fakeShards))) }

// cutOff cuts nodes off from all others. Clients still reach them.
func (f *fakeCluster) cutOff(nodes ...*fakeNode) {
	lost := *f.layout.Load()
	lost.Version++
	lost.Nodes = slices.Clone(lost.Nodes)
	for i := range lost.Nodes {
		lost.Nodes[i].Addr = f.void
	}
	for _, n := range nodes {
		n.forwarder.SetLayout(&lost)
	}
}

func freeze(nodes ...*fakeNode) {
	for _, n := range nodes {
		n.freeze()
	}
}

// Each fault leaves a sync set that works, and that the client can reach.
func TestEveryCallerWritesAgainWithinTenSeconds(t *testing.T) {
	t.Parallel()
	faults := map[string]func(f *fakeCluster, way *fakeNode){
		"the forwarder is cut off":  func(f *fakeCluster, way *fakeNode) { f.cutOff(way) },
		"the region is frozen":      func(f *fakeCluster, _ *fakeNode) { freeze(f.nodes[:6]...); f.elect(2, "n6", "n7") },
		"only secondaries are left": func(f *fakeCluster, _ *fakeNode) { freeze(append(f.nodes[3:], f.nodes[0])...); f.elect(2, "n1", "n2") },
		"every follower is cut off": func(f *fakeCluster, _ *fakeNode) { f.cutOff(f.nodes[3:]...) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeCluster(t)
			way := f.node(through(t, f.dial(t, Options{})))
			var clients []*Router
			for range timeouts {
				clients = append(clients, f.dial(t, Options{}))
				through(t, clients[len(clients)-1])
			}
			fault(f, way)
			var callers sync.WaitGroup
			for i, timeout := range timeouts {
				callers.Go(func() { wantEveryShardWritten(t, clients[i], timeout) })
			}
			callers.Wait()
		})
	}
}

// wantEveryShardWritten goes from shard to shard until each has taken a write, and then once more.
func wantEveryShardWritten(t *testing.T, r *Router, timeout time.Duration) {
	began, written := time.Now(), map[shard.ID]bool{}
	for id := shard.ID(0); len(written) < fakeShards; id = (id + 1) % fakeShards {
		if r.Do(t.Context(), putIn(id), Plan{Timeout: timeout}).Err == nil {
			written[id] = true
		}
		if took := time.Since(began); took >= patient {
			t.Errorf("with a timeout of %v, %d shards were written in %v", timeout, len(written), took)
			return
		}
	}
	for id := range shard.ID(fakeShards) {
		if err := r.Do(t.Context(), putIn(id), Plan{Timeout: forwardFor}).Err; err != nil {
			t.Errorf("with a timeout of %v, a later write went back: %v", timeout, err)
		}
	}
}

func TestADirectWriterWithAShortTimeoutLeavesAFrozenPrimary(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.dialDirect(t, Options{})
	must(t, r, put("k"))
	f.nodes[0].freeze()
	f.elect(2, "n2", "n1")
	wantEveryShardWritten(t, r, timeouts[0])
}

func TestAForwarderThatFrozeGetsNoWriteUntilItAnswers(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	through(t, r)
	freeze(append(f.nodes[3:], f.nodes[0])...)
	f.elect(2, "n1", "n2")
	must(t, r, put("k"))
	for i, began := shard.ID(0), time.Now(); time.Since(began) < 2*dialTimeout; i++ {
		if err := r.Do(t.Context(), putIn(i%fakeShards), Plan{Timeout: forwardFor}).Err; err != nil {
			t.Fatal(err)
		}
		time.Sleep(pollEvery / 10)
	}
}

func TestShortReadsLeaveFrozenFollowers(t *testing.T) {
	t.Parallel()
	f := newFakeClusterOf(t, 6)
	r := f.dial(t, Options{})
	must(t, r, get("k"))
	freeze(f.nodes[3:]...)
	read := get("k")
	read.MaxAge = 0
	eventually(t, "a read is served", func() bool { return r.Do(t.Context(), read, Plan{Timeout: timeouts[0]}).Err == nil })
}

func TestACrowdStaysWithItsForwardersWhileTheMembersAreStopped(t *testing.T) {
	t.Parallel()
	for judged, run := false, 1; !judged; run++ {
		if run > 20 {
			t.Fatal("this machine held the forwarder up in every run")
		}
		judged = true
		t.Run("", func(t *testing.T) { judged = stopMembersUnderACrowd(t) })
	}
}

// stopMembersUnderACrowd reports false if the forwarder was held up, so that its clients were right to leave.
func stopMembersUnderACrowd(t *testing.T) (judged bool) {
	f := newFakeCluster(t)
	clients := f.crowd(t, 40)
	for _, r := range clients {
		must(t, r, put("k"))
	}
	witness := f.dial(t, Options{})
	forwarder := through(t, witness)
	before := f.connections()
	for _, n := range f.nodes {
		n.staleReads.Store(true)
	}
	for _, n := range f.nodes[:3] {
		n.behave(silent)
	}
	heardAt := time.Now()
	for _, r := range clients {
		begin(r, put("k"), Plan{})
	}
	var silence time.Duration // The longest between two of the forwarder's answers.
	var more int64
	for end := time.Now().Add(stallFor - time.Second); heardAt.Before(end); {
		time.Sleep(hedgeDelay)
		more = f.connections() - before
		witness.Do(t.Context(), &wire.Request{Verb: wire.Locate}, Plan{Node: forwarder})
		now := time.Now()
		silence, heardAt = max(silence, now.Sub(heardAt)), now
	}
	switch {
	case more < int64(len(clients))/2:
	case silence > answerWithin/2: // A client's question may have spanned two such times.
		return false
	default:
		t.Errorf("%d clients opened %d more connections", len(clients), more)
	}
	return true
}

// twoGroups gives shard 0 a home of its own, on the last two nodes.
func (f *fakeCluster) twoGroups(move placement.Move) {
	next := *f.layout.Load()
	next.Version++
	all := next.Groups[0].Nodes
	next.Groups = []placement.Group{{Nodes: all[:6]}, {Nodes: all[6:]}}
	next.Homes = slices.Clone(next.Homes)
	next.Homes[0] = placement.Home{Group: 1, Members: all[6:], Move: move}
	f.layout.Store(&next)
}

func TestALayoutComesOverAnyOpenConnection(t *testing.T) {
	for _, req := range []*wire.Request{putIn(0), get(string(shard.KeyIn(0, fakeShards)))} {
		t.Run(fmt.Sprint("verb ", req.Verb), func(t *testing.T) {
			t.Parallel()
			f := newFakeCluster(t)
			shrunk := *f.layout.Load()
			f.twoGroups(placement.Move{})
			r := f.dial(t, Options{})
			must(t, r, get(string(shard.KeyIn(1, fakeShards))))
			shrunk.Version, shrunk.Groups = r.Layout().Version+1, r.Layout().Groups[:1]
			f.layout.Store(&shrunk)
			f.nodes[6].kill()
			f.nodes[7].kill()
			must(t, r, req)
		})
	}
}

func TestAShardThatSwitchesToDeadNodesIsServedByItsOldGroup(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	f.twoGroups(placement.Move{Stage: placement.Switching})
	f.nodes[6].kill()
	f.nodes[7].kill()
	must(t, f.dial(t, Options{}), putIn(0))
	must(t, f.dial(t, Options{}), get(string(shard.KeyIn(0, fakeShards))))
}

func TestLargeAnswersKeepNoClientOnAForwarderThatIsCutOff(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	way := f.node(through(t, r))
	f.cutOff(way)
	large := get("k")
	large.Keys = slices.Repeat([][]byte{append([]byte("{k}"), make([]byte, 500)...)}, 500)
	var reads sync.WaitGroup
	t.Cleanup(reads.Wait)
	reads.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(answerWithin / 10) {
			r.Do(t.Context(), large, Plan{Node: way.id})
		}
	})
	wantEveryShardWritten(t, r, time.Second)
}

// A shard that is being restored refuses every write that does not begin by testing its lock.
func TestARestoreLeavesADeadForwarder(t *testing.T) {
	t.Parallel()
	f := newFakeClusterOf(t, 4)
	r := f.dial(t, Options{})
	through(t, r)
	f.nodes[0].behave(func(req *wire.Request, response *wire.Response) bool {
		return req.Verb != wire.Change || shard.Reserved(req.Write.Ops[0].Key) || refusing(wire.Unavailable)(req, response)
	})
	f.nodes[3].kill()
	write := putIn(0)
	write.Restoring, write.Write.Ops = true, slices.Insert(write.Write.Ops, 0, shard.Op{Kind: shard.OpCheck, Key: shard.RestoreLock(0, fakeShards)})
	must(t, r, write)
}

func TestAWriteLeavesADeadForwarderForAPrimaryThatSheds(t *testing.T) {
	t.Parallel()
	f := newFakeClusterOf(t, 4)
	r := f.dial(t, Options{})
	through(t, r)
	f.nodes[0].behave(refusing(wire.Overloaded))
	f.nodes[3].kill()
	eventually(t, "a write is shed", func() bool {
		return r.Do(t.Context(), put("k"), Plan{Timeout: time.Second}).Err.Code == wire.Overloaded
	})
}

// The search begins while the client takes its way for a forwarder.
func TestARefusalOfTheNewPrimarySendsNobodyBackToAForwarderThatIsCutOff(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	through(t, r)
	f.cutOff(f.nodes[3:]...)
	f.node("n1").behave(func(req *wire.Request, _ *wire.Response) bool { return req.Verb != wire.Change })
	r.mu.Lock()
	way := r.peers["n1"]
	r.gates[0].detour = &detour{via: way}
	r.unlock()
	holds := func(claim func(*search) bool) func() bool {
		return func() bool {
			r.mu.Lock()
			defer r.unlock()
			return r.wayOf(0) != way || r.gates[0].debt.search != nil && claim(r.gates[0].debt.search)
		}
	}
	begin(r, putIn(0), Plan{})
	eventually(t, "a search begins", holds(func(*search) bool { return true }))

	f.elect(2, "n1", "n2")
	f.node("n1").behave(refusing(wire.Unavailable))
	f.node("n2").behave(refusing(wire.Unavailable))
	begin(r, putIn(0), Plan{})
	eventually(t, "a follower has had its turn", holds(func(s *search) bool { return s.turn > 1 }))
	r.mu.Lock()
	defer r.unlock()
	if now := r.wayOf(0); now != way {
		t.Errorf("the client went over to %s, which has delivered nothing", now.ID)
	}
}

// The client's region and the next are cut from the members' region. Only the farthest reaches both.
func TestAWriteGoesThroughAThirdRegion(t *testing.T) {
	t.Parallel()
	const detour = 9
	f := newFakeClusterOf(t, detour+1)
	spread := *f.layout.Load()
	spread.Version++
	spread.Nodes = slices.Clone(spread.Nodes)
	spread.Distances = placement.Distances{
		Regions: []shard.Region{"members", "near", "next", "farthest"},
		RTT:     [][]float64{{0, 3, 3, 3}, {3, 0, 1, 5}, {3, 1, 0, 5}, {3, 5, 5, 0}},
	}
	for i := range spread.Nodes {
		spread.Nodes[i].Region = spread.Distances.Regions[i/3]
	}
	f.nodes[detour].forwarder.SetLayout(&spread)
	cut := spread
	cut.Nodes = slices.Clone(spread.Nodes)
	for i := range shard.FullSet {
		cut.Nodes[i].Addr = f.void
	}
	for _, n := range f.nodes[shard.FullSet:detour] {
		n.forwarder.SetLayout(&cut)
		n.staleReads.Store(true)
	}
	r := New(&cut, Options{Region: "near"})
	t.Cleanup(r.Close)
	wantEveryShardWritten(t, r, time.Second)
}
