package resp

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// overtaking is a Fetcher that lets something happen just after each read of "a".
type overtaking struct {
	*fakeCluster
	afterA func()
}

func (o overtaking) Submit(req *wire.Request, plan route.Plan, to route.Receiver) wire.CallID {
	if to.Receive(new(o.Do(context.Background(), req, plan))); req.Shard == shardOfA {
		o.afterA()
	}
	return 0
}

func (overtaking) Cancel(wire.CallID, error)  {}
func (overtaking) Fetched(int, shard.Instant) {}

// overtakenReader is a gateway's client. Once it has fetched "a", that and then "b" are written through the gateway.
func overtakenReader(t *testing.T, opts Options) *client {
	f, session := newFake(), route.NewSession("test", testShards)
	opts.Gateway, opts.Session, opts.Fetcher = true, session, overtaking{f, func() {
		f.run("a=1 b=1")
		session.Observe(shardOfA, f.Applied(shardOfA))
	}}
	f.run("a=0 b=0")
	_, addr := f.serve(t, opts)
	return dial(t, addr)
}

func TestAnOrderedGatewayRepeatsAReadThatAWriteHasOvertaken(t *testing.T) {
	c := overtakenReader(t, Options{MaxAge: shard.MaxAge})
	c.play("CS.ORDER ALL => +OK\nGET b => '0'")
	c.playAtOnce("GET b => '0'\nGET a => '1'")
}

func TestAGatewayOfAgeZeroShowsOneMomentAfterReadOnly(t *testing.T) {
	c := overtakenReader(t, Options{})
	c.play("READONLY => +OK\nGET b => '0'\nMGET a b => ['0' '0']")
}

func TestOnlyMaxAgeZeroReadsEachShardApartOnAGatewayOfAgeZero(t *testing.T) {
	c := conn{view: view{strict: true, resumed: route.NewSession("test", testShards)}} // It is just behind CS.RESUME.
	for words, want := range map[string]bool{"": true, "MAXAGE 5000": true, "MAXAGE 0": false} {
		if o, bad := c.parseReadOptions(bytes.Fields([]byte(words)), nil); bad != nil || o.shared != want {
			t.Errorf("%q gave %+v, %v", words, o, bad)
		}
	}
}

func TestAnOrderedGatewayDatesAShardsMissesInOneSearch(t *testing.T) {
	f := newFake()
	f.run("a=1 b=1") // The gateway has not seen these positions.
	_, addr := f.serve(t, Options{Gateway: true})
	c, script := dial(t, addr), ""
	c.play("CS.ORDER ALL => +OK")
	for i := range 20 {
		script += fmt.Sprintf("GET {a}%d => $-1\nGET {b}%[1]d => $-1\n", i)
	}
	c.playAtOnce(script)
	f.locked(func() {
		if f.forwarded > 8 { // Each shard's first key may be read by itself.
			t.Errorf("40 misses took %d requests", f.forwarded)
		}
	})
}

func TestAGatewayTellsWhichMissWasJustDeleted(t *testing.T) {
	f := newFake()
	f.connect(t).play("SET {a}1 x => +OK\nDEL {a}1 => :1")
	b := newBackend(Options{Shards: testShards, Local: noCopy{}, Router: f, Gateway: true, Timeout: time.Minute})
	reads := make([]*job, 3)
	for i := range reads {
		reads[i] = &job{shard: shardOfA, step: step{keys: [][]byte{fmt.Append(nil, "{a}", i)}}, result: result{position: 2, rows: make([]shard.Row, 1)}}
	}
	b.markRecentBySearch(t.Context(), new(view), reads, 1)
	for i, j := range reads {
		if j.recent != (i == 1) {
			t.Errorf("read %d is recent: %t", i, j.recent)
		}
	}
}
