package resp

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// fakeFetcher makes a Fetcher of a Router.
type fakeFetcher struct {
	Router
	alter   func(ctx context.Context, key string, r *route.Result) // May be nil.
	last    atomic.Uint64
	cancels sync.Map
	fetched atomic.Int64
}

func (f *fakeFetcher) Submit(req *wire.Request, _ route.Plan, to route.Receiver) wire.CallID {
	own, id := *req, wire.CallID(f.last.Add(1))
	own.Keys, own.Range.Prefix, own.Range.From = args(req.Keys).clone(), slices.Clone(req.Range.Prefix), slices.Clone(req.Range.From)
	ctx, cancel := context.WithCancel(context.Background())
	f.cancels.Store(id, cancel)
	go func() {
		defer f.Cancel(id, nil)
		result := f.Do(ctx, &own, route.Plan{})
		if result.Shard = own.Shard; f.alter != nil && own.Verb == wire.Get {
			for _, key := range own.Keys {
				f.alter(ctx, string(key), &result)
			}
		}
		to.Receive(&result)
	}()
	return id
}

func (f *fakeFetcher) Cancel(id wire.CallID, _ error) {
	if cancel, open := f.cancels.LoadAndDelete(id); open {
		cancel.(context.CancelFunc)()
	}
}

func (f *fakeFetcher) Fetched(keys int, _ shard.Instant) { f.fetched.Add(int64(keys)) }

func connectFetching(t *testing.T, alter func(context.Context, string, *route.Result)) (*client, *fakeCluster, *fakeFetcher) {
	f := newFake()
	fetcher := &fakeFetcher{Router: f, alter: alter}
	_, addr := f.serveGateway(t, Options{Fetcher: fetcher})
	c := dial(t, addr)
	c.play("MSET {a}1 one {a}2 two => +OK\nGET {a}1 => 'one'")
	return c, f, fetcher
}

func TestFetchedReadsAnswerAsAnyOthers(t *testing.T) {
	serial := newFake().connect(t)
	c, _, fetcher := connectFetching(t, nil)
	c.play("DEL {a}1 {a}2 => :2")
	for size := 1; size <= 8; size *= 2 {
		for commands := range slices.Chunk(randomCommands(uint64(size), 500), size) {
			if got, want := c.pipeline(commands...), serial.pipeline(commands...); !slices.Equal(got, want) {
				t.Fatalf("%q gave %q, want %q", commands, got, want)
			}
		}
	}
	if fetcher.fetched.Load() < 2 {
		t.Error("no read was fetched")
	}
}

func TestFetchedReadsThatShowPositionsAnswerAsAnyOthers(t *testing.T) {
	c, f, fetcher := connectFetching(t, func(_ context.Context, key string, r *route.Result) {
		if key == "{a}2" {
			r.Response.Position--
		}
	})
	_, addr := f.serveGateway(t, Options{})
	unfetching := dial(t, addr)
	unfetching.play("HSET {a}hash f v => :1")
	good := []string{"CS.GET {a}1", "CS.SCAN {a} LIMIT 2 REV", "GET {a}1", "CS.GET none MAXAGE 900", "CS.SCAN {a} FROM {a}1 AFTER 1", "CS.GET {a}hash"}
	for _, last := range []string{"PING", "CS.GET {a}2", "CS.GET {a}1 LIMIT 1", "CS.GET {a}1 MAXAGE 0", "CS.GET {a}1 LOCAL"} {
		commands := slices.Concat(good, []string{last}, good)
		if got, want := c.pipeline(commands...), unfetching.pipeline(commands...); !slices.Equal(got, want) {
			t.Fatalf("%q gave %q, want %q", commands, got, want)
		}
	}
	for _, command := range good { // A lone read is not given up on a slow machine.
		before := fetcher.fetched.Load()
		if got, want := c.do("%s", command), unfetching.do("%s", command); got != want || fetcher.fetched.Load() == before {
			t.Errorf("%s gave %s with %d fetched, want %s", command, got, fetcher.fetched.Load()-before, want)
		}
	}
}

func TestAFetchedReadThatCannotStandIsMadeAgain(t *testing.T) {
	for name, harm := range map[string]func(*route.Result){
		"refused": func(r *route.Result) { r.Err = &route.Error{Refusal: *wire.Refuse(wire.Stale, "here")} },
		"older": func(r *route.Result) {
			r.Response.Position, r.Response.Rows = r.Response.Position-1, make([]shard.Row, 1)
		},
		"large": func(r *route.Result) {
			r.Response.Rows = []shard.Row{{Version: 1, Value: make([]byte, shard.MaxValueBytes)}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _, _ := connectFetching(t, func(_ context.Context, key string, r *route.Result) {
				if key == "{a}2" {
					harm(r)
				}
			})
			c.playAtOnce("GET {a}1 => 'one'\nGET {a}2 => 'two'\nGET {a}3 => $-1")
			c.play("MGET {a}1 b {a}2 => ['one' $-1 'two']\nMGET {a}2 {a}1 => ['two' 'one']")
		})
	}
}

// choosyRouter counts the bytes that its callers have let it copy.
type choosyRouter struct {
	Router
	copied atomic.Int64
}

func (r *choosyRouter) Do(ctx context.Context, req *wire.Request, plan route.Plan) route.Result {
	result := r.Router.Do(ctx, req, plan)
	if result.Err == nil && plan.Keeps != nil && !plan.Keeps(&result.Response) {
		return route.Result{Err: route.ErrUnkept}
	}
	r.copied.Add(int64(sizeOf(result.Response.Rows)))
	return result
}

func TestAnAnswerWithoutRoomIsNotCopied(t *testing.T) {
	const reads, memory = 4, 1 << 20 // Its leases hold no such value.
	f, value := newFake(), strings.Repeat("v", 2*maxReadBytes)
	f.run("large=" + value)
	router := &choosyRouter{Router: f}
	_, addr := f.serveGateway(t, Options{Router: router, Memory: memory})
	c := dial(t, addr)
	c.play("GET none => $-1")
	c.playAtOnce(strings.TrimSpace(strings.Repeat("GET large => '"+value+"'\n", reads)))
	if copied := int(router.copied.Load()); copied != reads*len(value) {
		t.Errorf("%d bytes were copied for replies of %d", copied, reads*len(value))
	}
}

func TestPipelinesExpectLargeRowsOnceMuchHasBeenDropped(t *testing.T) {
	s, _ := newFake().serveGateway(t, Options{})
	expects := func(input string) int {
		c := &conn{server: s, stream: stream{buf: []byte(input)}, presence: presence{movedAt: clock.Now()}}
		c.heedGrowth()
		return c.held.usual
	}
	const get, rowBytes = "*2\r\n$3\r\nGET\r\n$1\r\nk\r\n", shard.MaxValueBytes
	synctest.Test(t, func(t *testing.T) {
		s.growth = newGrowth()
		s.growth.note([]int{rowBytes})
		if size := expects(get + get); size != 0 {
			t.Errorf("after one dropped answer a pipeline expects %d bytes", size)
		}
		for range droppedAtOnce / rowBytes {
			s.growth.note([]int{rowBytes})
		}
		if pipeline, lone := expects(get+get), expects(get); pipeline != rowBytes || lone != 0 {
			t.Errorf("after many, a pipeline expects %d bytes, and a lone read %d", pipeline, lone)
		}
		time.Sleep(growthTime)
		if size := expects(get + get); size != 0 {
			t.Errorf("later a pipeline still expects %d bytes", size)
		}
	})
}

func TestASlowFetchHoldsUpNoOtherCommand(t *testing.T) {
	arrived := make(chan struct{}, 2)
	c, f, _ := connectFetching(t, func(ctx context.Context, key string, r *route.Result) {
		if key == "{a}2" {
			arrived <- struct{}{}
			<-ctx.Done()
			r.Err = &route.Error{Refusal: *wire.Refuse(wire.Unavailable, "cancelled")}
		}
	})
	c.send("GET {a}2\r\n")
	<-arrived
	c.send("SET b later\r\nSET {a}2 later\r\n")
	eventually(t, "the write started", func() bool { return f.valueOf("b") == "later" })
	c.expect("the replies", strings.Join(c.receiveMany(3), " "), "'two' +OK +OK")
	c.expect("a pipeline", fmt.Sprint(c.pipeline("GET b", "GET {a}2")), "['later' 'later']")
}

func TestASlowFetchHoldsUpNoEarlierReply(t *testing.T) {
	release := make(chan struct{})
	defer close(release)
	c, _, _ := connectFetching(t, func(ctx context.Context, key string, _ *route.Result) {
		if key == "{a}2" {
			select {
			case <-release:
			case <-ctx.Done():
			}
		}
	})
	c.send("INCR n\r\nPING\r\nGET {a}2\r\n")
	c.expect("the finished replies", strings.Join(c.receiveMany(2), " "), ":1 +PONG")
}
