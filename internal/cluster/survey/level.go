package survey

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// FeatureLevel is a cluster's level, and what keeps it from the newest that any node supports.
type FeatureLevel struct {
	Level    shard.Level    `json:"level"`
	Needs    shard.Level    `json:"needs"` // A program that supports less is refused.
	Newest   shard.Level    `json:"newest"`
	Holdouts []wire.Holdout `json:"holdouts,omitempty"`
	Unknown  string         `json:"unknown,omitempty"` // Why the holdouts could not be found.
}

// FeatureLevel returns the highest levels that any node knows, and what AskHoldouts has found.
func (s *Survey) FeatureLevel() FeatureLevel {
	levels, f := s.Layout.Levels, s.holdouts
	for _, status := range s.Status {
		levels, f.Newest = levels.Max(status.Levels), max(f.Newest, status.Supports)
	}
	f.Level, f.Needs = levels.Level.Number(), levels.Needs.Number()
	f.Newest = max(f.Newest, f.Needs)
	if f.Needs < f.Newest {
		f.Holdouts = s.withSilent(f.Holdouts)
	}
	return f
}

// withSilent adds the nodes that are down, of which the control store knows nothing.
func (s *Survey) withSilent(stored []wire.Holdout) []wire.Holdout {
	all := slices.DeleteFunc(slices.Clone(stored), func(h wire.Holdout) bool { return h.Why == wire.HeldByPlanner && len(s.Silent) > 0 })
	for _, node := range slices.Sorted(maps.Keys(s.Silent)) {
		if !slices.ContainsFunc(stored, func(h wire.Holdout) bool { return h.Node == node }) {
			all = append(all, wire.Holdout{Node: node, Why: wire.Unheard})
		}
	}
	return all
}

// AllRun reports that every node answers now, with a program that supports the level. Unlike the
// scout's other methods it waits for them, but only if all have answered their last questions.
func (s *Scout) AllRun(level shard.Level) bool {
	nodes := New(s.layout).everyNode()
	if slices.ContainsFunc(nodes, func(node shard.NodeID) bool { return !s.Answered(node) }) {
		return false
	}
	router := route.New(s.layout, route.Options{Credentials: s.credentials, Operator: true})
	defer router.Close()
	now, _ := Pulses(s.ctx, router, nil)
	for node := range now.Silent {
		s.askIfDue(node, time.Now(), 0)
	}
	return !slices.ContainsFunc(nodes, func(node shard.NodeID) bool {
		status := now.Status[node]
		return status == nil || status.Leaving || status.Supports < level
	})
}

func (s *Survey) heldBack() bool {
	f := s.FeatureLevel()
	return f.Level != f.Newest
}

// AskHoldouts asks one of the newest nodes what holds the level back, if anything does.
func (s *Survey) AskHoldouts(ctx context.Context, router *route.Router) {
	if s.heldBack() {
		s.holdouts, _ = s.fetchHoldouts(ctx, router)
	}
}

// fetchHoldouts fills in Holdouts or Unknown, and reports whether a node was told to call the control store.
func (s *Survey) fetchHoldouts(ctx context.Context, router *route.Router) (found FeatureLevel, called bool) {
	found.Unknown = "no node of the newest release reaches the control store"
	var newest shard.Level // Zero for a release that does not know the question.
	for _, status := range s.Status {
		newest = max(newest, status.Supports)
	}
	for _, node := range s.Layout.Nodes {
		if status := s.Status[node.ID]; status != nil && newest != 0 && status.Supports == newest && !status.Store.Cut {
			plan := route.Plan{Node: node.ID, Timeout: holdoutsTime + timeoutFor(s.Layout, router.Reach(), node.ID)}
			if result := router.Do(ctx, &wire.Request{Verb: wire.Holdouts}, plan); result.Err != nil {
				found.Unknown = result.Err.Reason
			} else if json.Unmarshal(result.Response.Document, &found.Holdouts) == nil {
				found.Unknown = ""
			}
			return found, true
		}
	}
	return found, false
}

// hindrances are in the order in which they are shown.
var hindrances = []struct {
	why  wire.Hindrance
	text string
}{
	{wire.HeldByOrder, `an operator holds it; run "cascade level release" once you will not go back`},
	{wire.HeldByRebuild, `a rebuild of the control store is unfinished; run "cascade recover"`},
	{wire.OlderRelease, "last started with an older release; upgrade or remove"},
	{wire.Unheard, "not heard from; start or remove"},
	{wire.Unsaved, "yet to save the level; start or remove if down"},
	{wire.OneMachine, "their group is on one machine, and would take no writes; move them apart, or for a trial give each its own --host"},
	{wire.HeldByPlanner, `the planner has not raised it; upgrade and start "cascade control --etcd"`},
}

// Reasons says what holds the level back, with a line for each kind of reason.
func (f FeatureLevel) Reasons() (lines []string) {
	if f.Needs > f.Level {
		lines = append(lines, fmt.Sprintf("the rise has begun, so a release below level %d is already refused", f.Needs))
	}
	if f.Unknown != "" {
		return append(lines, "unknown: "+f.Unknown)
	}
	for _, h := range hindrances {
		var nodes, members []shard.NodeID
		for _, one := range f.Holdouts {
			switch {
			case one.Why != h.why:
			case one.Node != "":
				nodes = append(nodes, one.Node)
			case one.Member != "":
				members = append(members, shard.NodeID(one.Member))
			default:
				lines = append(lines, h.text)
			}
		}
		for _, who := range []string{Named("node", nodes), Named("control member", members)} {
			if who != "" {
				lines = append(lines, who+": "+h.text)
			}
		}
	}
	return lines
}

func (f FeatureLevel) String() string {
	reasons := f.Reasons()
	switch {
	case f.Level == f.Newest:
		return fmt.Sprintf("Feature level %d", f.Level)
	case len(reasons) == 0:
		return fmt.Sprintf("Feature level %d, about to rise to %d", f.Level, f.Newest)
	}
	return fmt.Sprintf("Feature level %d, held back from %d:\n  %s", f.Level, f.Newest, strings.Join(reasons, "\n  "))
}
