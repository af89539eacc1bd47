package node

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/server/script"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// emptyStore gathers the effects of a command that adds to nothing.
type emptyStore struct {
	command.Store
	effects []shard.Effect
}

func (*emptyStore) Row([]byte) shard.Row               { return shard.Row{} }
func (*emptyStore) Element(_, _ []byte) ([]byte, bool) { return nil, false }
func (s *emptyStore) Apply(e shard.Effect)             { s.effects = append(s.effects, e) }

// nodeWithSet has a fresh copy at position 1, with a set that outgrows a sparing arena.
func nodeWithSet(t *testing.T, key []byte) *node {
	members := make([]command.Member, 1000)
	for i := range members {
		members[i].Name = fmt.Appendf(nil, "%0100d", i)
	}
	return nodeWith(t, key, shard.TypeSet, members)
}

// nodeWith has a fresh copy at position 1, with one collection.
func nodeWith(t *testing.T, key []byte, kind shard.Type, members []command.Member) *node {
	store, err := state.Open(state.Options{Dir: t.TempDir(), Memory: state.MinMemory})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	log := new(emptyStore)
	var runner command.Runner
	runner.Begin(command.WriteBudget())
	if _, bad := runner.Change(log, key, command.AddOp(key, kind, members).Value); bad != nil {
		t.Fatal(bad)
	}
	if err := store.Apply(0, []shard.Entry{shard.Draft{Effects: log.effects}.After(shard.Point{})}); err != nil {
		t.Fatal(err)
	}
	n := new(node)
	n.state = store
	n.reads.init(n, 1)
	n.reads.lazyFeed.mesh = new(link.Mesh)
	n.engine.clockChecks.wallLead.Store(int64(clock.WallLead()))
	n.reads.Readable(0, 1, freshness.Date{Anchor: clock.Now(), At: clock.Now().Add(time.Hour)})
	return n
}

func TestALongQueryHoldsUpNoOtherRead(t *testing.T) {
	key := []byte("set")
	n := nodeWithSet(t, key)
	call, _ := command.Parse([][]byte{[]byte("smembers"), key})
	for name, begin := range map[string]func(*client, *wire.Request){
		"at once":      func(c *client, req *wire.Request) { _ = c.read(req, clock.Now()) },
		"after a wait": func(c *client, req *wire.Request) { c.readLater(req, clock.Now(), false) },
	} {
		here, there := net.Pipe()
		giveUp := time.AfterFunc(30*time.Second, func() { there.Close() })
		c, answers := &client{ctx: t.Context(), node: n, conn: link.NewConn(here), querying: make(bulk, 1)}, link.NewConn(there)
		c.readRoom.client = c
		want := func(call wire.CallID) {
			var answer wire.Response
			frame, err := answers.ReadFrame()
			if err == nil {
				_, err = answer.Decode(frame)
			}
			if err != nil || answer.Call != call || answer.Code == wire.Stale { // With no handshake, the set counts as too new for the client.
				t.Fatalf("%s: want the answer to call %d, got that to %d: %v, %v", name, call, answer.Call, &answer.Refusal, err)
			}
		}
		for range cap(n.reads.bulk) { // The query lasts until these are left.
			n.reads.bulk.enter()
		}
		go func() {
			sent := wire.Sent{Reading: clock.Now().Add(-time.Minute), Latest: clock.Now()}
			c.takeWorkspace()
			begin(c, &wire.Request{Call: 1, Verb: wire.Get, MaxAge: shard.MaxAge, Sent: sent, Keys: call.Keys, Queries: []shard.Command{call.Append(nil, shard.RESP2)}})
			begin(c, &wire.Request{Call: 2, Verb: wire.Get, MaxAge: shard.MaxAge, Sent: sent, Keys: call.Keys})
			_ = c.leaveWorkspace()
		}()
		want(2)
		for range cap(n.reads.bulk) {
			n.reads.bulk.leave()
		}
		want(1)
		giveUp.Stop()
		there.Close()
	}
}

func TestAWaitingQueryIsChargedForItsArguments(t *testing.T) {
	const size = 1 << 20
	if got := chargeFor(&wire.Request{Verb: wire.Get, Keys: [][]byte{[]byte("k")}, Queries: []shard.Command{make([]byte, size)}}); got < size-placeBytes {
		t.Errorf("a query of %d bytes is charged %d", size, got)
	}
}

// A gateway's clients share its connection, and so wait for the first tries of each other's queries.
func TestOnlyAShortScriptRunsInItsConnectionsLine(t *testing.T) {
	n := nodeWithSet(t, []byte("set"))
	n.scripts = script.New(1<<20, 1<<20)
	for rounds, short := range map[int]bool{1000: true, 100_000: false} {
		req := queryOf(fmt.Sprintf("eval_ro for--[[]]i=1,(%d)do--[[]]end 1 set", rounds))
		if answered, large := n.reads.trySparing(req, clock.Now(), new(wire.Response), new(state.Arena)); answered != short || large == short {
			t.Errorf("a script of %d rounds: answered %v, large %v", rounds, answered, large)
		}
	}
}

func TestAScriptThatOutgrowsItsFirstTryMeetsNoBug(t *testing.T) {
	members := make([]command.Member, 400) // Their bytes outgrow a sparing arena before their visits pass a script's budget.
	for i := range members {
		members[i] = command.Member{Name: fmt.Append(nil, i), Value: make([]byte, 300)}
	}
	n := nodeWith(t, []byte("hash"), shard.TypeHash, members)
	n.scripts = script.New(1<<20, 1<<20)
	n.reads.onBug = func(err error) { t.Errorf("the script met a bug: %v", err) }
	req := queryOf("eval_ro return(redis.call('hgetall',KEYS[1])) 1 hash")
	if answered, large := n.reads.trySparing(req, clock.Now(), new(wire.Response), new(state.Arena)); answered || !large {
		t.Errorf("the first try: answered %v, large %v", answered, large)
	}
}

func TestAReadingScriptReachesNoMoreThanItsMemory(t *testing.T) {
	const keys, valueBytes, scriptBytes = 30, 100 << 10, 1 << 20
	n := nodeWithSet(t, []byte("set"))
	n.scripts = script.New(scriptBytes, scriptBytes)
	applied, _ := n.state.Applied(0)
	var puts []shard.Effect
	for i := range keys {
		puts = append(puts, shard.Effect{Kind: shard.Put, Key: fmt.Append(nil, i+1), Value: make([]byte, valueBytes)})
	}
	if err := n.state.Apply(0, []shard.Entry{shard.Draft{Effects: puts}.After(applied)}); err != nil {
		t.Fatal(err)
	}
	for reached, refused := range map[int]bool{scriptBytes / valueBytes: false, keys: true} {
		req := queryOf(fmt.Sprintf("eval_ro for--[[]]i=1,(%d)do--[[]]redis.call('ttl',i)redis.call('ttl',1)end 1 set", reached))
		var out wire.Response
		if _, _, err := n.reads.query(t.Context(), req, &out, new(state.Arena)); (err != nil) != refused || refused && out.Code != wire.TooLarge {
			t.Errorf("a script that reaches %d keys got %v", reached, err)
		}
	}
}

func queryOf(line string) *wire.Request {
	call, _ := command.Parse(bytes.Fields([]byte(line)))
	sent := wire.Sent{Reading: clock.Now().Add(-time.Minute), Latest: clock.Now()}
	return &wire.Request{Verb: wire.Get, MaxAge: shard.MaxAge, Sent: sent, Keys: call.Keys, Queries: []shard.Command{call.Append(nil, shard.RESP2)}}
}

// slowScan reads few members, and spends much on each.
var slowScan = "sscan set 0 match *[" + strings.Repeat("z", 50_000) + "]"

func TestAQueryThatWorksMuchAndReadsLittleNeedsAPlace(t *testing.T) {
	n := nodeWithSet(t, []byte("set"))
	if answered, large := n.reads.trySparing(queryOf(slowScan), clock.Now(), new(wire.Response), new(state.Arena)); answered || !large {
		t.Error("it ran with no place")
	}
	if out := n.reads.Read(t.Context(), queryOf(slowScan), clock.Now()); out.Code != wire.OK {
		t.Errorf("in its place it got %v", &out.Refusal)
	}
}

func TestALongQueryStopsOnceItsCallerHasLeft(t *testing.T) {
	n := nodeWithSet(t, []byte("set"))
	ctx, leave := context.WithCancel(t.Context())
	leave()
	if out := n.reads.Read(ctx, queryOf(slowScan), clock.Now()); out.Reason != errQueryAbandoned.Reason {
		t.Errorf("got %v", &out.Refusal)
	}
}

func TestALongQueryTellsOfItsWorkAndCanBeWithdrawn(t *testing.T) {
	n := nodeWithSet(t, []byte("set"))
	for _, test := range []struct {
		withdrawn bool
		first     wire.Code
	}{{false, wire.Working}, {true, wire.Unavailable}} {
		here, there := net.Pipe()
		defer there.Close()
		c := &client{ctx: t.Context(), node: n, conn: link.NewConn(here), querying: make(bulk, 1)}
		c.readRoom.client = c
		for range cap(n.reads.bulk) {
			n.reads.bulk.enter()
		}
		req := queryOf(slowScan)
		req.Call = 7
		c.takeWorkspace()
		if c.readLater(req, clock.Now(), true); test.withdrawn {
			c.batch = append(c.batch, wire.Request{Call: req.Call, Verb: wire.Withdraw})
		}
		_ = c.serveBatch()
		for range cap(n.reads.bulk) {
			n.reads.bulk.leave()
		}
		var answer wire.Response
		frame, err := link.NewConn(there).ReadFrame()
		if err == nil {
			_, err = answer.Decode(frame)
		}
		if err != nil || answer.Code != test.first {
			t.Errorf("%+v: the first answer has code %d, %q: %v", test, answer.Code, answer.Reason, err)
		}
	}
}

func TestALongQueryThatFindsNoPlaceInTimeIsShed(t *testing.T) {
	n := nodeWithSet(t, []byte("set"))
	for range cap(n.reads.queries) {
		n.reads.queries.enter()
	}
	if out := n.reads.Read(t.Context(), queryOf("smembers set"), clock.Now().Add(-maxQueryWait)); out.Code != wire.Overloaded {
		t.Errorf("got %v", &out.Refusal)
	}
}

func TestASlowPatternEndsAPageOfKeysEarly(t *testing.T) {
	const keys = 300
	n, puts := nodeWithSet(t, []byte("set")), make([]shard.Effect, keys)
	for i := range puts {
		puts[i] = shard.Effect{Kind: shard.Put, Key: fmt.Appendf(nil, "%01000d!", i)}
	}
	last, _ := n.state.Applied(0)
	if err := n.state.Apply(0, []shard.Entry{shard.Draft{Effects: puts}.After(last)}); err != nil {
		t.Fatal(err)
	}
	listing, found := wire.Listing{Pattern: []byte("*[" + strings.Repeat("!", 1000) + "]"), Types: wire.AllTypes}, 0
	for more := true; more; more = len(listing.From) > 0 {
		var out wire.Response
		if err := n.reads.list(&wire.Request{Verb: wire.List, Listing: &listing}, &out); err != nil || out.Count > 10 {
			t.Fatalf("one page took a million steps for each of %d keys: %v", out.Count, err)
		}
		found, listing.From = found+out.Count, out.Document
	}
	if found != keys {
		t.Errorf("found %d keys of %d", found, keys)
	}
}
