package node

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/machine"
	"github.com/cascade-kv/cascade/internal/sys/threads"
	"github.com/cascade-kv/cascade/internal/wire"
)

func wantsDocument(verb wire.Verb) bool {
	return slices.Contains([]wire.Verb{wire.Describe, wire.Revise, wire.ReviseAfresh, wire.Inspect, wire.Examine, wire.Measure, wire.Weigh, wire.WeighGroup, wire.Holdouts, wire.AdoptHomes}, verb)
}

// describe answers the requests that are about the cluster, not its data. It calls awaitTurn
// before it encodes a large document for this caller alone.
func (n *node) describe(req *wire.Request, awaitTurn func()) *wire.Response {
	out := &wire.Response{Call: req.Call, Verb: req.Verb}
	var err error
	switch req.Verb {
	case wire.Locate:
		out.Config = n.config(req.Shard)
	case wire.Reach:
		n.reach(req.Shard, out)
	case wire.Time:
		out.Clock, out.Wall = clock.Now(), n.toldTime()
	case wire.AgreedTime:
		out.Wall, err = n.agreedTime()
	case wire.Renew:
		err = n.renew(req.Shard, req.Generation)
	case wire.Describe:
		out.Document, err = n.describeLayout()
	case wire.Revise, wire.ReviseAfresh:
		err = n.revise(req.Version, out, awaitTurn)
	case wire.Weigh:
		out.Document, err = n.observers.weight.get(func() ([]byte, error) { return json.Marshal(n.weigh()) })
	case wire.WeighGroup:
		out.Document, err = n.weighGroup()
	case wire.Holdouts:
		out.Document, err = n.observers.holdouts.get(n.holdouts)
	case wire.AdoptHomes:
		out.Document, err = n.adoptHomes(req)
	case wire.CountListeners:
		out.Document, err = json.Marshal(n.reads.interests.count(req.Shard, req.Interest, clock.Now()))
	case wire.Examine:
		out.Document, err = json.Marshal(n.examine(req.Shard))
	case wire.Measure:
		pulse := n.pulse(req.Since)
		awaitTurn()
		out.Document, err = json.Marshal(pulse)
	default:
		out.Document, err = n.observers.inspection.get(func() ([]byte, error) { return json.Marshal(n.status()) })
	}
	if err != nil {
		out.Refusal = *wire.Refuse(wire.Unavailable, "%v", err)
	}
	return out
}

// status describes the node. It has no copies until the node serves.
func (n *node) status() wire.NodeStatus {
	return n.observers.status.get(func() wire.NodeStatus { return n.statusAnd(func([]wire.CopyStatus) {}) })
}

// statusAnd also calls inStep, inside the step that describes the copies.
func (n *node) statusAnd(inStep func([]wire.CopyStatus)) wire.NodeStatus {
	status := wire.NodeStatus{Node: n.ID, Machine: n.Machine, CPU: threads.CPU(), Memory: machine.Resident(), Store: n.storeStatus(), Disk: n.diskReport()}
	n.engine.look(func(c *core.Core) {
		status.Boot, status.Leaving, status.Counts, status.Copies = c.Self().Boot, c.Leaving(), c.Counts(), c.Copies()
		status.Store.Floor, status.ClockSkew, status.Held = c.Floor(), c.ClockSkew(), c.Held()
		if tie := c.TimeOfDay().Tie; tie.Tied() {
			status.ClockTie = tie.String()
		}
		status.Store.Unreached, status.Store.Cut = n.store.Unreached()
		status.Store.Refusal = n.store.Refusal()
		status.Levels, status.Supports = n.folder.Levels(), shard.NewestLevel
		status.Counts.Writes = n.reads.meter.Writes()
		inStep(status.Copies)
	})
	if status.Rebuilding() || status.Boot != 0 && n.layout.Load().Basis != 0 {
		status.Store.Boots, status.Store.Freed = n.folder.Boots(), n.folder.Standing().OnlyFreed()
	}
	n.misfits.explain(status.Copies)
	n.reads.explainLocks(status.Copies)
	status.Expiring, status.Layout = n.credentials.Expiring(), n.layoutVersion()
	if layout := n.layout.Load(); layout != nil {
		status.Homes = layout.AllHomes()
	}
	status.Counts.Reads, status.Counts.RefusedReads = n.reads.served.Load(), n.reads.refused.Load()
	status.Counts.Bugs = n.reads.bugs.Load()
	status.Slow, status.Fullness = n.slow(), n.fullness.Share()
	status.Counts.TreeBytes += n.snapshotBytes.Load()
	return status
}

// unready says why the node should get no traffic yet, or returns "".
func (n *node) unready() string {
	if !n.serving.Load() {
		return "it is opening its folder, or waiting for the control store to place it; a new cluster needs `cascade control found`"
	}
	status := n.status()
	if status.Leaving || status.Boot == 0 {
		return "it is shutting down"
	}
	layout := n.layout.Load()
	if layout.States[n.ID] != "" && layout.States[n.ID] != placement.Dead {
		return placement.OutOfService + string(layout.States[n.ID])
	} else if layout.GroupOf(n.ID) == placement.NoGroup {
		return "it waits for the planner to give it a group"
	} else if other := n.namesake(layout); other != "" {
		return "the cluster looks for a node of this --id at " + other
	}
	if id, lacks := lacksCopy(layout, n.ID, status.Copies); lacks {
		return fmt.Sprintf("shard %d has not been copied yet", id)
	}
	for _, c := range n.homely(slices.Clone(status.Copies)) {
		switch {
		case c.Serving && (c.Role != wire.Primary || c.Writable):
		case c.Problem != "":
			return fmt.Sprintf("shard %d: %s", c.Config.Shard, c.Problem)
		default:
			return fmt.Sprintf("shard %d has no recent proof of freshness", c.Config.Shard)
		}
	}
	if n.awaitsControl.Load() {
		return awaitsControlMembers
	}
	return ""
}

// lacksCopy finds a shard whose clients a layout sends to a node, and which is not among its copies.
// The node has a new layout a little before it starts those.
func lacksCopy(layout *placement.Layout, node shard.NodeID, copies []wire.CopyStatus) (shard.ID, bool) {
	held, group := make(map[shard.ID]bool, len(copies)), layout.GroupOf(node)
	for i := range copies {
		held[copies[i].Config.Shard] = true
	}
	for id, home := range layout.Homes {
		if home.Group == group && !held[shard.ID(id)] {
			return shard.ID(id), true
		}
	}
	return 0, false
}
