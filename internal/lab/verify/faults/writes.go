package faults

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/fault"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	clockStep = 365 * 24 * time.Hour
	longLife  = 30 * 24 * time.Hour
	// shortLife ends between two of a primary's sweeps for due keys.
	shortLife = 10 * time.Millisecond
)

var writeRules = []Scenario{
	{"wrong-clock", "a primary's wall clock is a year ahead, and then a year behind", oneRegion, (*nemesis).wrongClock},
	{"reused-id", "a different write reuses a request id, before and after a failover", oneRegion, (*nemesis).reusedID},
	{"collections", "change and read a hash and a sorted set during the single faults", threeRegions, (*nemesis).useCollections},
}

// wrongClock sets the primary's wall clock a year ahead, and then a year behind.
func (n *nemesis) wrongClock() {
	node := n.primary()
	for _, step := range []time.Duration{clockStep, -clockStep} {
		end := n.begin("move the wall clock of %s by %v", n.name(node), step)
		before, during := n.newKey(), n.newKey()
		setBefore := n.lend(before, longLife)
		lift := n.impose(node, fault.Rules{WallOffset: step})
		n.sleep(time.Second)
		setDuring := n.lend(during, longLife)
		n.expect("to a write, a key that is due is absent", n.countAfresh())
		n.expect("status reports the wrong clock", n.within(failoverLimit, func() error { return reportsSkew(n.ask(), node.ID) }))
		lift()
		n.sleep(time.Second)
		n.expect("a key keeps its life while one clock is wrong", cmp.Or(setBefore, n.livesLong(before)))
		n.expect("a key gets its right life while one clock is wrong", cmp.Or(setDuring, n.livesLong(during)))
		end()
	}
}

// reusedID sends two different writes under one request id, before and after a failover.
func (n *nemesis) reusedID() {
	node, key := n.primary(), n.newKey()
	defer n.begin("reuse a request id, and kill %s", n.name(node))()
	ask := func() error {
		first := shard.Write{ID: shard.NameRequest(key), Repeat: true, Ops: []shard.Op{{Kind: shard.OpIncrement, Key: key, Number: 1}}}
		other := shard.Write{ID: first.ID, Repeat: true, Ops: []shard.Op{{Kind: shard.OpIncrement, Key: key, Number: 2}}}
		return cmp.Or(n.change(first, shard.Outcome{Results: []int64{1}}), n.change(other, shard.Outcome{Failure: shard.RequestReused, Results: []int64{0}}))
	}
	n.expect("a different write under a used id is refused", ask())
	node.Kill()
	n.expect("the next primary tells the repeat from the different write", ask())
	n.restart(node.Process)
}

// newKey returns an unused key of the shard aimed at.
func (n *nemesis) newKey() []byte {
	for {
		if key := []byte("{verify-" + rand.Text() + "}"); shard.Of(key, n.router.Layout().Shards()) == n.shard {
			return key
		}
	}
}

// change sends a write to the shard aimed at, and compares its outcome.
func (n *nemesis) change(w shard.Write, want shard.Outcome) error {
	r := n.router.Do(n.ctx, &wire.Request{Verb: wire.Change, Shard: n.shard, Write: w}, route.Plan{Timeout: failoverLimit})
	if r.Err != nil {
		return r.Err
	}
	if got := r.Response.Outcome.Unpack(); got.Failure != want.Failure || !slices.Equal(got.Results, want.Results) {
		return fmt.Errorf("the outcome is %+v, and should be %+v", got, want)
	}
	return nil
}

func (n *nemesis) lend(key []byte, life time.Duration) error {
	op := shard.Op{Kind: shard.OpPut, Key: key, Value: []byte("7"), Expiry: shard.ExpiryAfter, Number: life.Milliseconds()}
	return n.change(shard.Write{Ops: []shard.Op{op}}, shard.Outcome{Results: []int64{1}})
}

// countAfresh increments a counter just after its deadline.
func (n *nemesis) countAfresh() error {
	key := n.newKey()
	if err := n.lend(key, shortLife); err != nil {
		return err
	}
	n.sleep(3 * shortLife)
	return n.change(shard.Write{Ops: []shard.Op{{Kind: shard.OpIncrement, Key: key, Number: 1}}}, shard.Outcome{Results: []int64{1}})
}

// livesLong checks that a key has longLife left, less the moments since it was lent.
func (n *nemesis) livesLong(key []byte) error {
	r := n.router.Do(n.ctx, &wire.Request{Verb: wire.Get, Shard: n.shard, Keys: [][]byte{key}}, route.Plan{Timeout: failoverLimit})
	if r.Err != nil {
		return r.Err
	}
	row := r.Response.Rows[0]
	if left := time.Duration(row.ExpiresAt-clock.Wall()) * time.Millisecond; !row.Exists() || left > longLife || left < longLife-healLimit {
		return fmt.Errorf("the key has version %d, and %v left of %v", row.Version, left, longLife)
	}
	return nil
}

func reportsSkew(s *survey.Survey, node shard.NodeID) error {
	problems := s.Problems()
	if slices.ContainsFunc(problems, func(p survey.Problem) bool {
		return p.Advice == survey.ClockAdvice && slices.Equal(p.Nodes, []shard.NodeID{node})
	}) {
		return nil
	}
	return fmt.Errorf("it reports %v", problems)
}
