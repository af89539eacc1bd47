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
// to notice a frozen control store, so one is made to call it. If that goes badly, the primaries sound its members, and the survey is made again.
func WithControlStore(ctx context.Context, router *route.Router, ask func(context.Context, *route.Router) *Survey) *Survey {
	s := UnderNewest(ctx, router, ask)
	found, called := s.fetchHoldouts(ctx, router)
	silentMember := slices.ContainsFunc(found.Holdouts, func(h wire.Holdout) bool { return h.Member != "" && h.Why == wire.Unheard })
	if called && (found.Unknown != "" || silentMember && !s.showsUnreachedMember()) {
		PulsesOf(ctx, router, s.answeringPrimaries(), 0)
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

func (s *Survey) answeringPrimaries() (nodes []shard.NodeID) {
	for id := range shard.ID(s.Layout.Shards()) {
		if config := s.Config(id); config.Epoch != 0 && s.Status[config.Primary().Node] != nil {
			nodes = append(nodes, config.Primary().Node)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
