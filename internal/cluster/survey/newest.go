package survey

import (
	"context"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
)

// UnderNewest makes a survey, and makes it again if some node has a newer layout than the router.
// A node that restarts without the control store knows nothing of other groups' moves.
func UnderNewest(ctx context.Context, router *route.Router, ask func(context.Context, *route.Router) *Survey) *Survey {
	s := ask(ctx, router)
	var ahead shard.NodeID
	newest := s.Layout.Version
	for node, status := range s.Status {
		if status.Layout > newest {
			ahead, newest = node, status.Layout
		}
	}
	if ahead == "" {
		return s
	}
	consulting, cancel := context.WithTimeout(ctx, timeoutFor(s.Layout, router.Reach(), ahead))
	defer cancel()
	if router.Consult(consulting, ahead); router.Layout() != s.Layout {
		if again := ask(ctx, router); len(again.Status) > 0 {
			return again
		}
	}
	return s
}
