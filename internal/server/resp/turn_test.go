package resp

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// interruptedCopy makes a call after each read that needs no wait.
type interruptedCopy struct {
	*fakeCluster
	after func()
}

func (c interruptedCopy) TryRead(req *wire.Request, arrival shard.Instant, out *wire.Response, scratch *state.Arena) bool {
	defer c.after()
	return c.fakeCluster.TryRead(req, arrival, out, scratch)
}

// Both keys change after the first has been read, in that order.
func TestAHeldMGetShowsNoStateThatNeverExisted(t *testing.T) {
	for _, c := range []struct{ mode, first, second string }{
		{"READONLY", "{a}1", "{a}2"}, {"READWRITE", "{a}1", "{a}2"}, {"READWRITE", "{a}1", "{b}2"},
	} {
		f := newFake()
		set := func(value string) {
			f.apply(put([]byte(c.first), []byte(value))[0])
			f.apply(put([]byte(c.second), []byte(value))[0])
		}
		set("old")
		_, addr := f.serve(t, Options{Local: interruptedCopy{f, sync.OnceFunc(func() { set("new") })}})
		dial(t, addr).playAtOnce(c.mode + " => +OK\nMGET " + c.first + " " + c.second + " => ['new' 'new']\nGET " + c.first + " => 'new'")
	}
}

func TestHeldReadsKeepTheirPlaces(t *testing.T) {
	for _, mode := range []string{"READONLY", "READWRITE"} {
		newFake().connect(t).playAtOnce(`SET a 1 => +OK
			SET b 2 => +OK
			` + mode + ` => +OK
			MGET a => ['1']
			GET b => '2'
			MGET b ` + strings.Repeat("k", 2000) + ` => -TOOLARGE ...
			MGET b none a b => ['2' $-1 '1' '2']
			GET a b => -ERR ...
			SET a 3 => +OK
			MGET a b => ['3' '2']`)
	}
}

// The earlier reply leaves while the turn waits for its ping, and the turn then takes back its own.
func TestATurnTakesBackOnlyItsOwnReplies(t *testing.T) {
	f, sent := newFake(), make(chan struct{})
	f.run("a=1")
	_, addr := f.serve(t, Options{
		ReadOnly: true,
		NewCache: fakeCache{fakeCluster: f, after: func() {}, stale: func(shard.ID) bool { return true }}.open,
		AwaitSighting: func(context.Context, shard.Instant) bool {
			<-sent
			return true
		},
	})
	c := dial(t, addr)
	c.send("PING\r\nGET a\r\n")
	c.expect("the first reply", c.receive(), "+PONG")
	close(sent)
	c.expect("the second", c.receive(), "'1'")
	c.play("PING => +PONG")
}

func TestTheReadsAroundAQuickWriteShareAPing(t *testing.T) {
	f := newFake()
	var arrivals []shard.Instant
	_, addr := f.serve(t, Options{ReadOnly: true, AwaitSighting: func(_ context.Context, arrival shard.Instant) bool {
		f.locked(func() { arrivals = append(arrivals, arrival) })
		return true
	}})
	began := clock.Now()
	dial(t, addr).playAtOnce("GET a => $-1\nSET a 1 => +OK\nGET a => '1'")
	quick := clock.Now().Sub(began) < restampAfter
	f.locked(func() {
		if quick && len(arrivals) != 1 {
			t.Errorf("they waited for %d pings", len(arrivals))
		}
	})
}
