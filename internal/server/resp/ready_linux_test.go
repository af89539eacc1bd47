package resp

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// readyConns returns a client for each input, and their connections as serveReady would get them once all of it has come.
func readyConns(t *testing.T, s *Server, inputs ...string) (clients []*client, ready []*conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for i, input := range inputs {
		client := dial(t, listener.Addr().String())
		socket, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		_ = socket.(*net.TCPConn).SetWriteBuffer(1)
		c := newConn(s, link.Adopt(socket), int64(i+1))
		c.allowParking()
		c.logIn("token")
		c.login.access, c.stream.received, c.held.known = auth.ReadWrite, 1, true // It has been served before.
		c.leaveWorkspace()
		s.open.Add(1)
		client.send(input)
		eventually(t, "the input has come", func() bool { return link.Unread(c.stream.socket) == len(input) })
		clients, ready = append(clients, client), append(ready, c)
	}
	return clients, ready
}

// playTurn gives each script to a connection, and has one call of serveReady take them all. It returns a check of each one's replies.
func playTurn(t *testing.T, s *Server, scripts ...string) (checks []func()) {
	var inputs []string
	for _, script := range scripts {
		commands, _ := splitScript(script)
		inputs = append(inputs, strings.Join(commands, "\r\n")+"\r\n")
	}
	clients, ready := readyConns(t, s, inputs...)
	go s.serveReady(ready)
	for i, c := range clients {
		checks = append(checks, func() {
			t.Helper()
			commands, patterns := splitScript(scripts[i])
			for n := range commands {
				c.expect(commands[n], c.receive(), patterns[n])
			}
		})
	}
	return checks
}

func checkAll(checks []func()) {
	for _, check := range checks {
		check()
	}
}

func TestReadyConnectionsShareOnePing(t *testing.T) {
	f := newFake()
	f.run("a=1 b=2")
	var pings atomic.Int32
	s, _ := f.serve(t, Options{ReadOnly: true, NewCache: fakeCache{fakeCluster: f, after: func() {}}.open,
		AwaitSighting: func(context.Context, shard.Instant) bool { return pings.Add(1) > 0 }})
	checkAll(playTurn(t, s,
		"GET a => '1'\nEXISTS a b none => :2",
		"MGET b cold a => ['2' $-1 '1']\nTTL a => :-1",
		"CS.GET b => ['2' # # #]\nCS.MGET 2 a b => [['1' # # #] ['2' # # #]]\nCS.SCAN {a} => [[] # #]"))
	if pings.Load() != 1 {
		t.Errorf("three connections waited for %d pings", pings.Load())
	}
}

func TestReadyConnectionsShareOneRound(t *testing.T) {
	f := newFake()
	f.run("a=1 b=2")
	var rounds atomic.Int32
	s, _ := f.serve(t, Options{Local: provingCopy{f, new(sync.Map), func() { rounds.Add(1) }}})
	checkAll(playTurn(t, s, "GET a => '1'\nGET b => '2'", "MGET b a => ['2' '1']", "GET none => $-1"))
	if rounds.Load() != 1 {
		t.Errorf("three connections waited for %d rounds", rounds.Load())
	}
}

// Each connection shows a row that was written during the first round, and so needs a second one for its next shard.
func TestConnectionsThatMetANewRowShareTheNextRound(t *testing.T) {
	f := newFake()
	f.run("a=1 b=2")
	var rounds atomic.Int32
	var ended atomic.Int64
	s, _ := f.serve(t, Options{Local: provingCopy{f, new(sync.Map), func() {
		if rounds.Add(1) == 1 {
			f.run("a=new")
		} else {
			f.run("b=new")
			ended.CompareAndSwap(0, int64(clock.Now()))
		}
	}}})
	const script = "GET a => 'new'\nGET b => 'new'"
	began := clock.Now()
	checkAll(playTurn(t, s, script, script, script))
	if prompt := shard.Instant(ended.Load()).Sub(began) < restampAfter; prompt && rounds.Load() != 2 {
		t.Errorf("three connections waited for %d rounds, want 2", rounds.Load())
	}
}

func TestAQuickReadWaitsForNoOtherConnectionsRound(t *testing.T) {
	f, proved := newFake(), make(chan struct{})
	f.run("a=1")
	s, _ := f.serve(t, Options{Local: provingCopy{f, new(sync.Map), func() { <-proved }}})
	checks := playTurn(t, s, "GET a => '1'", "CS.GET a MAXAGE 5000 => ['1' # # #]")
	checks[1]()
	close(proved)
	checks[0]()
}

// The cache has old rows, and the replies are written before the read rule is applied to them.
func TestRowsThatFailTheReadRuleAreTakenBack(t *testing.T) {
	f, cached := newFake(), newFake()
	f.run("a=new b=new c=new")
	cached.run("a=old b=old c=old")
	due := cached.rows["c"]
	due.ExpiresAt = clock.Wall() - 1
	cached.rows["c"] = due
	cache := fakeCache{fakeCluster: cached, after: func() {}, stale: func(id shard.ID) bool { return id == shardOfA }}
	s, _ := f.serve(t, Options{ReadOnly: true, NewCache: cache.open})
	checkAll(playTurn(t, s, "GET b => 'old'\nGET a => 'new'\nGET b => 'old'", "GET b => 'old'", "MGET b a => ['new' 'new']", "GET c => 'new'"))
}

// diskCopy has the key "cold" only on a disk, which answers once it is released.
type diskCopy struct {
	*fakeCluster
	release <-chan struct{}
}

func (d diskCopy) TryRead(req *wire.Request, arrival shard.Instant, out *wire.Response, arena *state.Arena) bool {
	if string(req.Keys[0]) == "cold" {
		if arena.MemoryOnly {
			return false
		}
		<-d.release
	}
	return d.fakeCluster.TryRead(req, arrival, out, arena)
}

func TestAReadFromTheDiskHoldsUpNoOtherConnection(t *testing.T) {
	f, release := newFake(), make(chan struct{})
	f.run("a=1 cold=2")
	s, _ := f.serve(t, Options{ReadOnly: true, Local: diskCopy{f, release}})
	checks := playTurn(t, s, "GET a => '1'\nGET cold => '2'\nGET a => '1'", "GET a => '1'")
	checks[1]()
	close(release)
	checks[0]()
}

func TestAClientThatTakesNoRepliesHoldsUpNoOther(t *testing.T) {
	f := newFake()
	f.run("a=1 large=" + strings.Repeat("v", maxReadBytes-1000))
	s, _ := f.serve(t, Options{ReadOnly: true})
	checks := playTurn(t, s, "GET large => 'vvv...v'", "GET a => '1'", "GET large => 'vvv...v'", "GET a => '1'")
	checkAll([]func(){checks[3], checks[1], checks[2], checks[0]})
}

func TestATokenThatIsWithdrawnDuringATurnReadsNothing(t *testing.T) {
	f := newFake()
	f.run("a=1")
	var withdrawn atomic.Bool
	s, _ := f.serve(t, Options{
		ReadOnly: true,
		Authorize: withoutTerms(func(string) auth.Access {
			if withdrawn.Load() {
				return auth.None
			}
			return auth.ReadWrite
		}),
		AwaitSighting: func(context.Context, shard.Instant) bool {
			withdrawn.Store(true)
			time.Sleep(reviewInterval)
			return true
		},
	})
	checkAll(playTurn(t, s, "GET a => -NOAUTH ...", "GET a => -NOAUTH ..."))
}

// wordingNodes answers a query with its key, as only a node could word it.
type wordingNodes struct {
	*fakeCluster
	requests *atomic.Int32
}

func (w wordingNodes) Do(ctx context.Context, req *wire.Request, plan route.Plan) route.Result {
	w.requests.Add(1)
	result := w.fakeCluster.Do(ctx, req, plan)
	for i := range req.Queries {
		result.Response.Rows[i].Value = fmt.Appendf(nil, "+%s\r\n", req.Keys[i])
	}
	return result
}

// inlineFetcher answers each request before Submit returns, so that none is ever slow.
type inlineFetcher struct{ Router }

func (f inlineFetcher) Submit(req *wire.Request, plan route.Plan, to route.Receiver) wire.CallID {
	to.Receive(new(f.Do(context.Background(), req, plan)))
	return 0
}

func (inlineFetcher) Cancel(wire.CallID, error)  {}
func (inlineFetcher) Fetched(int, shard.Instant) {}

func TestAGatewayAsksForEachShardOnceInATurn(t *testing.T) {
	f, requests := newFake(), new(atomic.Int32)
	f.run("{a}1=1 {a}2=2 {b}1=3")
	s, _ := f.serveGateway(t, Options{Fetcher: inlineFetcher{wordingNodes{f, requests}}})
	clients, ready := readyConns(t, s, "GET {a}1\r\nGET {b}1\r\nHGETALL {a}h\r\n", "MGET {a}2 {b}1 {a}1\r\nZREVRANGE {a}z 0 9\r\n")
	for _, c := range ready {
		c.birth = route.Birth{} // Younger connections may need different ages.
	}
	s.serveReady(ready)
	clients[0].expect("the first", strings.Join(clients[0].receiveMany(3), " "), "'1' '3' +{a}h")
	clients[1].expect("the second", strings.Join(clients[1].receiveMany(2), " "), "['2' '3' '1'] +{a}z")
	if requests.Load() != 3 {
		t.Errorf("the rows of two shards and the queries of one took %d requests", requests.Load())
	}
}

func TestASlowShardHoldsUpNoOtherConnectionOfAGateway(t *testing.T) {
	f, release := newFake(), make(chan struct{})
	f.run("a=1 b=2")
	s, _ := f.serveGateway(t, Options{Fetcher: &fakeFetcher{Router: f, alter: func(_ context.Context, key string, _ *route.Result) {
		if key == "a" {
			<-release
		}
	}}})
	checks := playTurn(t, s, "GET a => '1'", "GET b => '2'", "GET b => '2'")
	checkAll(checks[1:])
	close(release)
	checks[0]()
}

func TestAQuickReadOfAnotherShardPassesAWriteAndKeepsItsPlace(t *testing.T) {
	f, read := newFake(), make(chan struct{})
	f.run("a=old b=1")
	f.intercept = func(*wire.Request) *wire.Refusal {
		<-read
		return nil
	}
	_, addr := f.serve(t, Options{ReadOnly: true, NewCache: fakeCache{fakeCluster: f, after: sync.OnceFunc(func() { close(read) })}.open})
	dial(t, addr).playAtOnce("CS.ORDER SHARD => +OK\nSET a new => +OK\nGET b => '1'\nGET a => 'new'\nGET b => '1'")
}

// onceProvedCopy gets the proofs of the first round, and of no later one.
type onceProvedCopy struct {
	provingCopy
	provedAt *atomic.Int64
}

func (c onceProvedCopy) AwaitProofs(ctx context.Context, ids []shard.ID, arrival shard.Instant) {
	if c.provedAt.CompareAndSwap(0, int64(arrival)) {
		c.provingCopy.AwaitProofs(ctx, ids, arrival)
	}
}

// onceProvedCache has b as it was at that round. Like readturn.Turn, it judges by the arrival that Begin was given.
type onceProvedCache struct {
	fakeCache
	arrival  shard.Instant
	provedAt *atomic.Int64
}

func (c *onceProvedCache) Begin(arrival shard.Instant) { c.arrival = arrival }
func (c *onceProvedCache) Fresh(shard.ID) bool         { return shard.Instant(c.provedAt.Load()) >= c.arrival }

func (c *onceProvedCache) Find(p *state.Probe) bool {
	c.fakeCache.Find(p)
	if string(p.Key) == "b" {
		p.Value, p.Version, p.Position = []byte("old"), 1, 1
	}
	return true
}

// b and then a are written during the first round. The read of b needs a second one, whose proof is late.
func TestASecondRoundIsJudgedByItsOwnInstant(t *testing.T) {
	f, provedAt := newFake(), new(atomic.Int64)
	f.run("a=old b=old")
	s, _ := f.serve(t, Options{
		Local: onceProvedCopy{provingCopy{f, new(sync.Map), func() { f.run("b=new a=new") }}, provedAt},
		NewCache: func() Cache {
			return &onceProvedCache{fakeCache: fakeCache{fakeCluster: f, after: func() {}}, provedAt: provedAt}
		},
	})
	const script = "GET a => 'new'\nGET b => 'new'"
	checkAll(playTurn(t, s, script, script))
}
