package survey

import (
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// WithControlStore is UnderNewest and AskHoldouts, for a caller who acts on one survey. Nodes that have no call to make are slow
// to notice a frozen control store, so one is made to call it. If that goes badly, the nodes in sync sets sound it, and the survey is made again.
func WithControlStore(ctx context.Context, router *route.Router, ask func(context.Context, *route.Router) *Survey) *Survey {
	s := UnderNewest(ctx, router, ask)
	found, called := s.fetchHoldouts(ctx, router)
	silentMember := slices.ContainsFunc(found.Holdouts, func(h wire.Holdout) bool { return h.Member != "" && h.Why == wire.Unheard })
	if called && (found.Unknown != "" || silentMember && !s.showsUnreachedMember()) {
		PulsesOf(ctx, router, s.answeringMembers(), 0)
		if clock.Sleep(ctx, soundingTime) == nil {
			s = UnderNewest(ctx, router, ask)
		}
	}
	if s.heldBack() {
		s.holdouts = found
	}
	return s
}

func (s *Survey) showsUnreachedMember() bool {
	for _, status := range s.Status {
		if len(status.Store.Unreached) > 0 {
			return true
		}
	}
	return false
}

func (s *Survey) answeringMembers() (nodes []shard.NodeID) {
	for id := range shard.ID(s.Layout.Shards()) {
		nodes = append(nodes, shard.Nodes(s.Config(id).Members)...)
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node shard.NodeID) bool { return s.Status[node] == nil })
}
