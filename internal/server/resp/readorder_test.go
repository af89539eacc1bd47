package resp

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// The value is read first in time, and then it and the pointer are written, in that order. The script does not declare the pointer.
func TestAReadBehindAScriptIsRepeatedIfThatSawALaterWrite(t *testing.T) {
	const script = `"return redis.call('get', '{a}pointer')" 1 {a}declared`
	for _, read := range []string{"EVAL_RO " + script, "CS.READ {a}declared DO EVAL_RO " + script} {
		for _, gateway := range []bool{false, true} {
			f, written := newFake(), make(chan struct{})
			f.run("{a}declared=1 {a}pointer=old {b}value=old")
			overtake := sync.OnceFunc(func() {
				f.run("{b}value=new {a}pointer=new")
				close(written)
			})
			around := func(req *wire.Request, _ shard.Instant, read func()) {
				if req.Shard == shardOfA {
					<-written
				}
				read()
				overtake()
			}
			s, addr := f.serve(t, Options{Gateway: gateway, Level: atLevel(shard.Level5), Local: waitingCopy{f, around}, Router: waitingRouter{f, around}})
			s.backend.session.Observe(shardOfA, f.Applied(shardOfA))
			c := dial(t, addr)
			c.play("CS.ORDER ALL => +OK")
			c.playAtOnce(read + " => ...'new'...\nGET {b}value => 'new'")
		}
	}
}

// waitingRouter is waitingCopy for a gateway.
type waitingRouter waitingCopy

func (w waitingRouter) Do(ctx context.Context, req *wire.Request, plan route.Plan) (out route.Result) {
	w.around(req, 0, func() { out = w.fakeCluster.Do(ctx, req, plan) })
	return out
}

func TestAReadOfKeysThatItDoesNotNameIsDatedByItsPosition(t *testing.T) {
	c := conn{server: &Server{opts: Options{Level: atLevel(shard.Level5)}}, database: 1}
	s, bad := planOnDatabase(&c, args{[]byte("KEYS"), []byte("*")})
	if bad != nil {
		t.Fatal(bad)
	}
	read := job{step: s, result: result{position: 7, rows: make([]shard.Row, 1)}}
	if written, absent := read.dates(); written != 7 || absent != nil {
		t.Errorf("KEYS at position 7 is dated %d, and leaves %q to the log", written, absent)
	}
}

func TestACursorOfChangesIsInTheSession(t *testing.T) {
	f := newFake()
	b := newBackend(Options{Shards: testShards, Local: f, Router: f})
	b.accept(&wire.Request{Verb: wire.Follow, Shard: shardOfA, After: 9}, &wire.Response{Position: 9})
	if got := b.session.After(shardOfA); got != 0 {
		t.Errorf("the client's own word put the session at %d", got)
	}
	b.accept(&wire.Request{Verb: wire.Follow, Shard: shardOfA, After: 2}, &wire.Response{Position: 5})
	if got := b.session.After(shardOfA); got != 5 {
		t.Errorf("an empty page that ends at 5 left the session at %d", got)
	}
}

func TestATokenCoversTheDatabaseThatItWasAskedIn(t *testing.T) {
	f := newFake()
	_, addr := f.serveGateway(t, Options{Level: atLevel(shard.Level5)})
	written := shard.Of(shard.Database(1).Prefix(), testShards)
	key := string(keyIn((written + 1) % testShards))
	replies := dial(t, addr).pipeline("SELECT 1", "SET "+key+" v", "CS.TOKEN "+key, "SELECT 0")
	next := route.NewSession("test", testShards)
	if err := next.Resume(strings.Trim(replies[2], "'")); err != nil || next.After(written) != 1 {
		t.Errorf("the token has position %d of the written shard, %v", next.After(written), err)
	}
}
