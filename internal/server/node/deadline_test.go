package node_test

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/fault"
	"github.com/cascade-kv/cascade/internal/wire"
)

func putRequest(key, value string) *wire.Request {
	return &wire.Request{Verb: wire.Change, Write: shard.Write{Ops: []shard.Op{{Kind: shard.OpPut, Key: []byte(key), Value: []byte(value)}}}}
}

func do(t *testing.T, r *route.Router, req *wire.Request, plan route.Plan) wire.Response {
	t.Helper()
	result := r.Do(t.Context(), req, plan)
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	return result.Response
}

func TestAWriteHeldPastItsDeadlineNeverLands(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	direct, err := route.Dial(t.Context(), cluster.Addrs(), route.Options{})
	noError(t, err)
	defer direct.Close()
	do(t, direct, putRequest("k", "first"), route.Plan{})
	primary := do(t, direct, &wire.Request{Verb: wire.Locate}, route.Plan{}).Config.Primary().Node

	const short = 200 * time.Millisecond
	for name, limit := range map[string]func(*wire.Request, *route.Plan){
		"the caller's timeout":         func(_ *wire.Request, plan *route.Plan) { plan.Timeout = short },
		"a forwarded write's deadline": func(req *wire.Request, _ *route.Plan) { req.Deadline = clock.Now().Add(short) },
	} {
		relay := devclustertest.NewRelay(t, direct.Layout())
		slow := route.New(relay.Layout, route.Options{})
		do(t, slow, putRequest("k", "warm"), route.Plan{Node: primary})

		deliver := relay.Hold()
		req, plan := putRequest("k", "old"), route.Plan{Node: primary}
		limit(req, &plan)
		if end := slow.Do(t.Context(), req, plan); end.Err == nil {
			t.Fatalf("%s: a held write succeeded", name)
		}
		slow.Close()
		do(t, direct, putRequest("k", "new"), route.Plan{})
		deliver()
		do(t, direct, putRequest("other", ""), route.Plan{}) // It commits after whatever was let in.

		rows := do(t, direct, &wire.Request{Verb: wire.Get, Keys: [][]byte{[]byte("k")}}, route.Plan{}).Rows
		if got := string(rows[0].Value); got != "new" {
			t.Errorf("past %s, the key holds %q", name, got)
		}
	}
}

// clusterWithAStoppingClock returns a primary whose clocks stop in a pause, as the rules say, and that nobody can replace.
func clusterWithAStoppingClock(t *testing.T, rules fault.Rules) (direct *route.Router, machine *devcluster.Node) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Faults: true})
	direct, err := route.Dial(t.Context(), cluster.Addrs(), route.Options{})
	noError(t, err)
	t.Cleanup(func() { direct.Close() })
	do(t, direct, putRequest("k", "first"), route.Plan{})
	machine = cluster.Node(do(t, direct, &wire.Request{Verb: wire.Locate}, route.Plan{}).Config.Primary().Node)
	noError(t, machine.SetFaults(rules))
	for _, member := range cluster.Controls {
		member.Kill()
	}
	return direct, machine
}

func TestAStopOfBothOfThePrimarysClocksLengthensNoDeadline(t *testing.T) {
	t.Parallel()
	bug := knownbug.LimitAtTimes(t, "stopped-clocks-start-a-timed-out-write", "after its call had timed out")
	rules := fault.Rules{ClockStops: true, WallStops: true}
	direct, machine := clusterWithAStoppingClock(t, rules)
	slow := route.New(direct.Layout(), route.Options{})
	defer slow.Close()
	do(t, slow, putRequest("k", "warm"), route.Plan{Node: machine.ID})

	rules.DeafTo = direct.Layout().Holders(0) // So that no peer shows it the stop at once.
	noError(t, machine.SetFaults(rules))
	machine.Pause()
	if end := slow.Do(t.Context(), putRequest("k", "old"), route.Plan{Node: machine.ID, Timeout: time.Second}); end.Err == nil {
		t.Fatal("a paused primary confirmed a write")
	}
	machine.Resume()
	noError(t, machine.SetFaults(fault.Rules{}))
	do(t, direct, putRequest("other", ""), route.Plan{})
	rows := do(t, direct, &wire.Request{Verb: wire.Get, Keys: [][]byte{[]byte("k")}}, route.Plan{}).Rows
	if got := string(rows[0].Value); got == "old" {
		bug.Error("the write started after its call had timed out")
	} else if got != "warm" {
		t.Errorf("the key holds %q", got)
	}
}

func TestAStopOfThePrimarysClockLengthensNoDeadline(t *testing.T) {
	direct, machine := clusterWithAStoppingClock(t, fault.Rules{ClockStops: true})
	primary := machine.ID
	relay := devclustertest.NewRelay(t, direct.Layout())
	slow := route.New(relay.Layout, route.Options{})
	do(t, slow, putRequest("k", "warm"), route.Plan{Node: primary})

	deliver := relay.Hold()
	machine.Pause()
	if end := slow.Do(t.Context(), putRequest("k", "old"), route.Plan{Node: primary, Timeout: 2 * time.Second}); end.Err == nil {
		t.Fatal("a held write succeeded")
	}
	slow.Close()
	machine.Resume()
	do(t, direct, putRequest("k", "new"), route.Plan{})
	deliver()
	do(t, direct, putRequest("other", ""), route.Plan{})
	rows := do(t, direct, &wire.Request{Verb: wire.Get, Keys: [][]byte{[]byte("k")}}, route.Plan{}).Rows
	if got := string(rows[0].Value); got != "new" {
		t.Errorf("the key holds %q", got)
	}
}
