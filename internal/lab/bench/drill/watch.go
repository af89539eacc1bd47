package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/bench"
	"github.com/cascade-kv/cascade/internal/lab/harm"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	rolePoll    = 20 * time.Millisecond
	repairLimit = 20 * time.Second
	healthPoll  = 200 * time.Millisecond // A survey of every node is itself a load.
	healthLimit = 2 * time.Minute
	freshAge    = time.Second
	treeLimit   = 30 * time.Second
)

// repair is how long sync sets took to get over a fault. Nil means that they
// had not within repairLimit.
type repair struct{ outOfRole, whole *bench.Millis }

// watchRepair asks the surviving members until every one of these configs has
// been replaced by a full one without the victims.
func (d *drill) watchRepair(ctx context.Context, hit []shard.Config, victims []shard.NodeID, struck time.Time) (r repair) {
	var witnesses []shard.NodeID
	meet := func(c shard.Config) {
		witnesses = append(witnesses, without(without(shard.Nodes(c.Members), victims), witnesses)...)
	}
	for _, c := range hit {
		meet(c)
	}
	for r.whole == nil && time.Since(struck) < repairLimit && clock.Sleep(ctx, rolePoll) == nil {
		s := survey.Ask(ctx, d.load.Observer(), witnesses)
		now, out, whole := bench.MillisOf(time.Since(struck)), true, true
		for _, old := range hit {
			c := s.Config(old.Shard)
			meet(c)
			out = out && outOfRole(old, c, victims)
			whole = whole && len(c.Members) == shard.FullSet && !listsAny(c.Members, victims)
		}
		if out && r.outOfRole == nil {
			r.outOfRole = &now
		}
		if whole {
			r.whole = &now
		}
	}
	return r
}

// outOfRole reports whether a victim that led has been replaced, or where none
// led, whether all have been removed.
func outOfRole(old, now shard.Config, victims []shard.NodeID) bool {
	if now.Epoch <= old.Epoch {
		return false
	}
	if slices.Contains(victims, old.Primary().Node) {
		return !slices.Contains(victims, now.Primary().Node)
	}
	return !listsAny(now.Members, victims)
}

// awaitHealth returns the first survey in which nothing is amiss, and what was in the one before.
func (d *drill) awaitHealth(ctx context.Context) (*survey.Survey, string, error) {
	for deadline, last := time.Now().Add(healthLimit), ""; ; {
		s := d.load.Survey(ctx)
		why := harm.Healed(s, freshAge)
		if why == nil {
			return s, last, nil
		}
		last = why.Error()
		if err := d.cluster.Crashes(); err != nil {
			return nil, last, err
		}
		if time.Now().After(deadline) {
			return nil, last, fmt.Errorf("the cluster is not healthy after %v: %w", healthLimit, why)
		}
		if err := clock.Sleep(ctx, healthPoll); err != nil {
			return nil, last, err
		}
	}
}

// awaitTree gives children time to move back, so that the next fault meets the
// same tree. They need not, so running out of time is no error.
func (d *drill) awaitTree(ctx context.Context, before *scene) {
	now := *before
	displaced := func(node shard.NodeID) bool { return now.parent(node) != before.parent(node) }
	for deadline := time.Now().Add(treeLimit); time.Now().Before(deadline) && clock.Sleep(ctx, time.Second) == nil; {
		if now.Survey = d.load.Survey(ctx); !slices.ContainsFunc(before.followers(), displaced) {
			return
		}
	}
}

// eventsSince returns what these nodes have reported. They share this machine's clock.
func (d *drill) eventsSince(ctx context.Context, since wire.Micros, nodes []shard.NodeID) map[shard.NodeID][]wire.Event {
	events := make(map[shard.NodeID][]wire.Event)
	for _, pulse := range survey.PulsesOf(ctx, d.load.Observer(), nodes, since) {
		events[pulse.Node] = pulse.Events
	}
	return events
}
