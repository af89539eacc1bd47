package route

import (
	"bytes"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/wire"
)

// porter stands before a fake node's port. It can send notices whatever the node does, as a stranger could.
type porter struct {
	mu     sync.Mutex
	notice link.Notice
	opens  chan struct{} // Nil unless it holds clients.
	conns  []net.Conn
	dials  atomic.Int64 // That it has held.
}

// withPorters returns a cluster whose clients, but not whose nodes, come past the porters.
func withPorters(t *testing.T) (*fakeCluster, []*porter) { return withPortersOf(t, 8) }

func withPortersOf(t *testing.T, nodes int) (*fakeCluster, []*porter) {
	f := newFakeClusterOf(t, nodes)
	layout := *f.layout.Load()
	layout.Nodes = append(layout.Nodes[:0:0], layout.Nodes...)
	var porters []*porter
	for i, node := range layout.Nodes {
		p, l := new(porter), listen(t)
		porters, layout.Nodes[i].Addr = append(porters, p), l.Addr().String()
		go func() {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				go p.pass(conn, node.Addr)
			}
		}()
	}
	f.layout.Store(&layout)
	return f, porters
}

func (p *porter) pass(conn net.Conn, to string) {
	defer conn.Close()
	p.mu.Lock()
	notice, opens := p.notice, p.opens
	p.conns = append(p.conns, conn)
	p.mu.Unlock()
	hello := make([]byte, 1024)
	n, err := conn.Read(hello)
	if opens != nil {
		p.dials.Add(1)
	}
	for opens != nil && err == nil {
		_, err = conn.Write([]byte{byte(notice)})
		select {
		case <-opens:
			opens = nil
		case <-time.After(link.NoticeEvery / 10):
		}
	}
	if err != nil || link.CallerOf(conn).Gone {
		return
	}
	node, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	defer node.Close()
	go func() { _, _ = io.Copy(node, io.MultiReader(bytes.NewReader(hello[:n]), conn)); node.Close() }()
	_, _ = io.Copy(conn, node)
}

// hold ends the porters' connections, as a restart would, and keeps new ones in line until open is called.
func hold(notice link.Notice, porters ...*porter) (open func()) {
	opens := make(chan struct{})
	var ended []net.Conn
	for _, p := range porters {
		p.mu.Lock()
		p.notice, p.opens, ended = notice, opens, append(ended, p.conns...)
		p.mu.Unlock()
	}
	for _, conn := range ended {
		conn.Close()
	}
	return func() {
		for _, p := range porters {
			p.mu.Lock()
			p.opens = nil
			p.mu.Unlock()
		}
		close(opens)
	}
}

// The nodes that send them have restarted while they were cut off, or are not the cluster's at all.
func TestNoticesHoldNoClientForTenSeconds(t *testing.T) {
	t.Parallel()
	senders := map[string]func([]*porter) []*porter{
		"the near followers": func(all []*porter) []*porter { return all[3:6] },
		"the region":         func(all []*porter) []*porter { return all[:6] },
		"every follower":     func(all []*porter) []*porter { return all[3:] },
	}
	var all sync.WaitGroup
	defer all.Wait()
	for name, choose := range senders {
		for word, notice := range map[string]link.Notice{"closed": link.Closed, "moving": link.Moving} {
			all.Go(func() {
				t.Run(name+" "+word, func(t *testing.T) {
					f, porters := withPorters(t)
					var callers sync.WaitGroup
					defer callers.Wait()
					clients := f.crowd(t, len(timeouts))
					for _, r := range clients[1:] { // The first has no connection yet.
						must(t, r, put("k"))
					}
					hold(notice, choose(porters)...)
					for i, timeout := range timeouts {
						callers.Go(func() { wantEveryShardWritten(t, clients[i], timeout) })
					}
				})
			})
		}
	}
}

func TestReadsLeaveARegionThatOnlySendsNotices(t *testing.T) {
	t.Parallel()
	for word, notice := range map[string]link.Notice{"closed": link.Closed, "moving": link.Moving} {
		t.Run(word, func(t *testing.T) {
			t.Parallel()
			f, porters := withPorters(t)
			r := f.dial(t, Options{})
			hold(notice, porters[:6]...)
			eventually(t, "a read is served", func() bool { return r.Do(t.Context(), get("k"), Plan{Timeout: timeouts[0]}).Err == nil })
		})
	}
}

func TestReadsReachAMemberWhenEveryFollowerOnlySendsNotices(t *testing.T) {
	t.Parallel()
	for word, notice := range map[string]link.Notice{"closed": link.Closed, "moving": link.Moving} {
		t.Run(word, func(t *testing.T) {
			t.Parallel()
			f, porters := withPorters(t)
			r := f.dial(t, Options{})
			hold(notice, porters[3:]...)
			if result := r.Do(t.Context(), get("k"), Plan{Timeout: patient}); result.Err != nil {
				t.Error(result.Err)
			}
		})
	}
}

func TestAReadPassesClosedLinesWithoutWaitingToDial(t *testing.T) {
	t.Parallel()
	requests := map[string]*wire.Request{"get": get("k"), "locate": {Verb: wire.Locate}}
	for name, closed := range map[string]struct{ nodes, from, to int }{
		"the region": {8, 0, 6}, "the near followers": {8, 3, 6}, "every follower": {8, 3, 8}, "every follower of many": {10, 3, 10},
	} {
		for verb, req := range requests {
			t.Run(name+" "+verb, func(t *testing.T) {
				t.Parallel()
				f, porters := withPortersOf(t, closed.nodes)
				r := f.dial(t, Options{})
				hold(link.Closed, porters[closed.from:closed.to]...)
				if result := r.Do(t.Context(), req, Plan{Timeout: crowdedDialGap}); result.Err != nil {
					t.Error(result.Err)
				}
			})
		}
	}
}

// After a loss of power, the followers may need much longer than the members.
func TestAReadComesBackToMembersThatHaveTurnedItAway(t *testing.T) {
	t.Parallel()
	f, porters := withPortersOf(t, 10)
	r := f.dial(t, Options{})
	hold(link.Closed, porters[3:]...)
	open := hold(link.Closed, porters[:3]...)
	_, done := begin(r, get("k"), Plan{Timeout: time.Minute})
	eventually(t, "a member has turned it away", func() bool {
		r.mu.Lock()
		defer r.unlock()
		return slices.ContainsFunc(r.members(0), func(p *peer) bool { return p.down })
	})
	open()
	select {
	case result := <-done:
		if result.Err != nil {
			t.Error(result.Err)
		}
	case <-time.After(patient):
		t.Error("the read still waits")
	}
}

// When a whole crowd connects at once, only the members have no line.
func TestReadsInLinesThatMoveKeepOffTheMembers(t *testing.T) {
	t.Parallel()
	f, porters := withPorters(t)
	hold(link.Moving, porters[3:]...)
	r := f.crowd(t, 1)[0]
	began := time.Now()
	if must(t, r, get("k")); time.Since(began) < stallFor {
		t.Errorf("a member served it after %v", time.Since(began))
	}
}

func TestOneNodeInLineHoldsUpNoRead(t *testing.T) {
	t.Parallel()
	f, porters := withPorters(t)
	r := f.dial(t, Options{Prefer: "n4"})
	hold(link.Closed, porters[4])
	if result := r.Do(t.Context(), get("k"), Plan{Timeout: stallFor}); result.Err != nil {
		t.Error(result.Err)
	}
}

func TestWritesGoThroughAReaderWhileTheirForwarderHasALine(t *testing.T) {
	t.Parallel()
	f, porters := withPorters(t)
	if way := through(t, f.dial(t, Options{})); way == "n4" {
		t.Fatal("the reader would be the forwarder")
	}
	r := f.dial(t, Options{})
	if result := r.Do(t.Context(), get("k"), Plan{Node: "n4"}); result.Err != nil { // A hedge could choose another.
		t.Fatal(result.Err)
	}
	r.mu.Lock()
	r.groups[0].reader = r.peers["n4"]
	r.unlock()
	hold(link.Moving, porters[3], porters[5])
	if result := r.Do(t.Context(), put("k"), Plan{Timeout: stallFor - time.Second}); result.Err != nil {
		t.Error(result.Err)
	}
}

func TestACrowdKeepsItsPlacesWhileEveryNodeRecovers(t *testing.T) {
	t.Parallel()
	const outage = 5500 * time.Millisecond // Longer than any dial that hears nothing.
	f, porters := withPorters(t)
	clients := f.crowd(t, 40)
	for _, r := range clients {
		must(t, r, put("k"))
		must(t, r, get("k"))
	}
	open, before, began := hold(link.Closed, porters...), f.connections(), time.Now()
	var calls []waiter
	for _, r := range clients {
		_, write := begin(r, put("k"), Plan{Timeout: time.Minute})
		_, read := begin(r, get("k"), Plan{Timeout: time.Minute})
		calls = append(calls, write, read)
	}
	time.Sleep(outage)
	open()
	lasted := time.Since(began)
	for _, done := range calls {
		if result := <-done; result.Err != nil {
			t.Fatal(result.Err)
		}
	}
	if greeted := f.connections() - before; greeted > 3*int64(len(clients)) {
		t.Errorf("%d clients were greeted %d times", len(clients), greeted)
	}
	var dials int64
	for _, p := range porters {
		dials += p.dials.Load()
	}
	// Its reader and its way, one node of each kind and one more, and then a read's and a search's at the pace of a crowd.
	if most := int64(len(clients)) * (2 + 4 + 2*int64(lasted/crowdedDialGap+1)); dials > most {
		t.Errorf("%d clients dialled %d times in %v, want at most %d", len(clients), dials, lasted, most)
	}
}

func TestDialPassesSeedsThatOnlySendNotices(t *testing.T) {
	t.Parallel()
	f, porters := withPorters(t)
	hold(link.Closed, porters[0])
	hold(link.Moving, porters[1])
	var seeds []string
	for _, node := range f.layout.Load().Nodes[:3] {
		seeds = append(seeds, node.Addr)
	}
	began := time.Now()
	r, err := Dial(t.Context(), seeds, Options{})
	if err != nil || time.Since(began) > patient {
		t.Fatalf("after %v: %v", time.Since(began), err)
	}
	r.Close()
}

func TestAClientWhoseNodesAllSendNoticesAsksItsSeeds(t *testing.T) {
	t.Parallel()
	for word, notice := range map[string]link.Notice{"closed": link.Closed, "moving": link.Moving} {
		t.Run(word, func(t *testing.T) {
			t.Parallel()
			f, porters := withPorters(t)
			moved := *f.nodes[0].forwarder.Layout() // It has the addresses behind the porters.
			r, err := Dial(t.Context(), []string{moved.Nodes[0].Addr}, Options{})
			if err != nil {
				t.Fatal(err)
			}
			defer r.Close()
			moved.Version++
			f.layout.Store(&moved)
			hold(notice, porters...)
			must(t, r, get("k"))
		})
	}
}
