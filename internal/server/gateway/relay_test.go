package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// The shards of a scripted cluster.
const (
	healthy shard.ID = iota
	troubled
	scriptedShards = int(iota)
)

// script changes a node's answer about the troubled shard. It returns false to stay silent.
type script func(shard.NodeID, *wire.Request, *wire.Response) bool

// startScripted returns the address of a real gateway before five fake nodes. The last two are followers.
func startScripted(t *testing.T, trouble script) string {
	home := placement.Home{Members: []shard.NodeID{"n0", "n1", "n2"}}
	layout := &placement.Layout{Cluster: "fake", Version: 1, Groups: make([]placement.Group, 1), Homes: []placement.Home{home, home}}
	layout.Levels = shard.Levels{Level: shard.NewestLevel, Needs: shard.NewestLevel}
	listeners := map[shard.NodeID]net.Listener{}
	for i := range 5 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		id := shard.NodeID(fmt.Sprint("n", i))
		layout.Nodes = append(layout.Nodes, placement.Node{ID: id, Region: "r", Addr: listener.Addr().String()})
		listeners[id], layout.Groups[0].Nodes = listener, append(layout.Groups[0].Nodes, id)
	}
	for id, listener := range listeners {
		mesh := link.NewMesh(link.Options{Cluster: layout.Cluster, Self: id, Region: "r", Listener: listener, TimeOfDay: clock.Wall, Client: func(conn *link.Conn, _ link.Hello) {
			for frame, err := conn.ReadFrame(); err == nil; frame, err = conn.ReadFrame() {
				for len(frame) > 0 && err == nil {
					var req wire.Request
					frame, err = req.Decode(frame)
					if out := usualAnswer(&req, layout); req.Shard == healthy && req.Verb != wire.Withdraw || req.Verb == wire.Time || trouble(id, &req, out) {
						_ = conn.Send(out.Append(nil))
					}
				}
			}
		}})
		t.Cleanup(func() { _ = mesh.Close() })
	}
	return start(t, Options{Seeds: []string{layout.Nodes[0].Addr}, MaxAge: shard.MaxAge}).Addr
}

func usualAnswer(req *wire.Request, layout *placement.Layout) *wire.Response {
	out := &wire.Response{Call: req.Call, Verb: req.Verb, Position: 1, Clock: clock.Now(), Wall: clock.Wall(), Outlook: wire.Reached, Document: []byte("[]")}
	out.Rows, out.Outcome = make([]shard.Row, len(req.Keys)), shard.Outcome{Results: []int64{1}}.Pack()
	if req.Verb == wire.Describe {
		out.Document, _ = json.Marshal(layout)
	}
	return out
}

func holdingAll(_ shard.NodeID, req *wire.Request, _ *wire.Response) bool {
	return !req.IsRead() && req.Verb != wire.Change
}

func dialRouter(t *testing.T, gateways ...string) *route.Router {
	router, err := route.Dial(t.Context(), gateways, route.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(router.Close)
	return router
}

func request(verb wire.Verb, id shard.ID) *wire.Request {
	key := shard.KeyIn(id, scriptedShards)
	return &wire.Request{
		Verb: verb, Shard: id, MaxAge: shard.MaxAge, Keys: [][]byte{key}, Interest: new(wire.Interest),
		Write: shard.Write{Ops: []shard.Op{{Kind: shard.OpPut, Key: key}}},
	}
}

func expectServed(t *testing.T, router *route.Router) {
	t.Helper()
	for _, verb := range []wire.Verb{wire.Get, wire.Change} {
		if result := router.Do(t.Context(), request(verb, healthy), route.Plan{}); result.Err != nil {
			t.Errorf("verb %d got %v", verb, result.Err)
		}
	}
}

var unheeded = route.ReceiverFunc(func(*route.Result) {})

func TestWatchesTakeNoRoomFromReadsAndWrites(t *testing.T) {
	router := dialRouter(t, startScripted(t, holdingAll))
	for range wire.MaxClientFeeds {
		router.Submit(request(wire.Follow, troubled), route.Plan{Timeout: time.Minute}, unheeded)
	}
	expectServed(t, router)
}

func TestADeadShardTakesNoRoomFromOthers(t *testing.T) {
	for _, verb := range []wire.Verb{wire.Get, wire.Change} {
		t.Run(fmt.Sprint("verb ", verb), func(t *testing.T) {
			router := dialRouter(t, startScripted(t, holdingAll))
			for range 20_000 {
				router.Submit(request(verb, troubled), route.Plan{Timeout: time.Minute}, unheeded)
			}
			expectServed(t, router)
		})
	}
}

func TestAGatewayPassesOnAQuerysProgressAndItsWithdrawal(t *testing.T) {
	var withdrawn atomic.Bool
	router := dialRouter(t, startScripted(t, func(_ shard.NodeID, req *wire.Request, out *wire.Response) bool {
		switch req.Verb {
		case wire.Withdraw:
			withdrawn.Store(true)
		case wire.Get:
			out.Code = wire.Working
		}
		return req.Verb != wire.Withdraw
	}))
	req := request(wire.Get, troubled)
	call, _ := command.Parse([][]byte{[]byte("smembers"), req.Keys[0]})
	req.Queries = []shard.Command{call.Append(nil, shard.RESP2)}
	result := router.Do(route.WithAudience(t.Context(), func() bool { return false }), req, route.Plan{Timeout: time.Minute})
	if !errors.Is(result.Err, context.Canceled) {
		t.Fatalf("its audience was not asked: %v", result.Err)
	}
	eventually(t, "the node was told", withdrawn.Load)
}

func TestARequestEndsWithItsCaller(t *testing.T) {
	for _, how := range []string{"deadline", "cancel", "close"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			// The gateway keeps repeating a read that is refused. A second one serves as the test's clock.
			const ofCaller, ofClock = 1, 2
			var attempts [3]atomic.Int32
			addr := startScripted(t, func(_ shard.NodeID, req *wire.Request, out *wire.Response) bool {
				if req.Verb == wire.Follow {
					attempts[req.After].Add(1)
					out.Refusal = *wire.Refuse(wire.Stale, "no proof")
				}
				return true
			})
			follow := func(router *route.Router, after shard.Position, timeout time.Duration, to route.Receiver) wire.CallID {
				return router.Submit(&wire.Request{Verb: wire.Follow, Shard: troubled, After: after}, route.Plan{Timeout: timeout}, to)
			}
			router, timeout, ended := dialRouter(t, addr), time.Minute, make(chan struct{})
			if how == "deadline" {
				timeout = 2 * time.Second
			}
			call := follow(router, ofCaller, timeout, route.ReceiverFunc(func(*route.Result) { close(ended) }))
			eventually(t, "the read reached a node", func() bool { return attempts[ofCaller].Load() > 0 })
			switch how {
			case "cancel":
				router.Cancel(call, context.Canceled)
			case "close":
				router.Close()
			}
			<-ended
			follow(dialRouter(t, addr), ofClock, time.Minute, unheeded)
			attemptsAt := func(tick int32) int32 {
				eventually(t, "the other read was repeated", func() bool { return attempts[ofClock].Load() >= tick })
				return attempts[ofCaller].Load()
			}
			if before, after := attemptsAt(20), attemptsAt(30); after != before {
				t.Errorf("the gateway made %d more attempts for a caller that had left", after-before)
			}
		})
	}
}

func TestAFeedIsTrimmedAlthoughAFollowerIsSilent(t *testing.T) {
	t.Parallel()
	router := dialRouter(t, startScripted(t, func(node shard.NodeID, req *wire.Request, out *wire.Response) bool {
		if req.Verb.IsFeed() {
			out.Refusal = *wire.Refuse(wire.Trimmed, "it is gone")
		}
		return node != "n4"
	}))
	for _, verb := range []wire.Verb{wire.Follow, wire.Listen} {
		if result := router.Do(t.Context(), request(verb, troubled), route.Plan{Timeout: 5 * time.Second}); result.Err == nil || result.Err.Code != wire.Trimmed {
			t.Errorf("verb %d got %v", verb, result.Err)
		}
	}
}

func TestACallThatRunsOutOfTimeReportsTheNodesRefusal(t *testing.T) {
	t.Parallel()
	const reason = "the real cause"
	codes := map[wire.Verb]wire.Code{wire.Get: wire.Stale, wire.Change: wire.Unavailable}
	router := dialRouter(t, startScripted(t, func(_ shard.NodeID, req *wire.Request, out *wire.Response) bool {
		out.Refusal = wire.Refusal{Code: codes[req.Verb], Reason: reason}
		return true
	}))
	for verb := range codes {
		err := router.Do(t.Context(), request(verb, troubled), route.Plan{Timeout: 5 * time.Second}).Err
		if err == nil || !strings.Contains(err.Reason, reason) || !errors.Is(err, context.DeadlineExceeded) || verb == wire.Get && err.Code != wire.Stale {
			t.Errorf("verb %d got %v", verb, err)
		}
	}
}

func TestAWriterLeavesAGatewayWhoseNodesAreCutOff(t *testing.T) {
	t.Parallel()
	var cutOff atomic.Int32 // The first side to be given a write.
	side := func(own int32) script {
		return func(node shard.NodeID, req *wire.Request, out *wire.Response) bool {
			if req.Verb == wire.Change {
				cutOff.CompareAndSwap(0, own)
			}
			if cutOff.Load() != own {
				return true
			}
			out.Outlook = wire.CutOff
			return holdingAll(node, req, out)
		}
	}
	router := dialRouter(t, startScripted(t, side(1)), startScripted(t, side(2)))
	if result := router.Do(t.Context(), request(wire.Change, troubled), route.Plan{}); result.Err != nil {
		t.Error(result.Err)
	}
}
