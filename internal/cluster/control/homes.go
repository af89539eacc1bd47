package control

import (
	"context"
	"errors"
	"sync"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// UnsavedHomesError says that the homes cannot change, since some nodes are not known to have the present ones.
type UnsavedHomesError struct{ Nodes []shard.NodeID }

func (e *UnsavedHomesError) Error() string {
	return "a new home needs every node, so that no tag can ever change; " + survey.HomesWaitFor(e.Nodes)
}

// OnceHomesAreSaved guards an order. If that proposes or confirms a home, it fails unless every node has just said
// that it has the same homes as the store. A store that has gone back could otherwise give a name or a slot out twice.
func OnceHomesAreSaved(ctx context.Context, credentials *auth.Credentials, order func(*placement.Layout) error) func(*placement.Layout) error {
	var answers *survey.Survey // It is kept, or an order could be overtaken for as long as shards move.
	return func(l *placement.Layout) error {
		before := *l
		if err := order(l); err != nil || before.RegionHomes.Keeps(l.RegionHomes) && before.ProposedHomes.Keeps(l.ProposedHomes) {
			return err
		}
		if answers == nil {
			router := route.New(&before, route.Options{Credentials: credentials, Operator: true})
			defer router.Close()
			answers = survey.All(ctx, router)
		}
		if nodes := answers.WithoutHomesOf(&before); len(nodes) > 0 {
			return &UnsavedHomesError{nodes}
		}
		return nil
	}
}

// nextHomes is the planner's next step: it confirms the proposed homes, or proposes those of --homes.
func (p *planner) nextHomes(l *placement.Layout) error {
	if len(l.ProposedHomes) > 0 {
		return l.ConfirmHomes()
	}
	return l.AddHomes(p.spec.Homes...)
}

// homeKeeper takes those steps beside the steward's rounds, since they wait for nodes.
type homeKeeper struct {
	busy    sync.Mutex
	awaited shard.NodeID // It held the last step back, so nobody else is asked until it answers.
	reason  string       // The last one logged.
}

// keepHomes starts a step, if a layout needs one and none is under way.
func (s *steward) keepHomes(ctx context.Context, layout *placement.Layout) {
	k, trial := &s.homes, *layout
	refusal := s.nextHomes(&trial)
	if refusal == nil && len(trial.ProposedHomes) == len(layout.ProposedHomes) || !k.busy.TryLock() {
		return
	}
	go func() {
		defer k.busy.Unlock()
		if refusal == nil && !s.stillSilent(ctx, layout, k.awaited) {
			_, refusal = s.client.Amend(ctx, OnceHomesAreSaved(ctx, s.credentials, s.nextHomes))
		}
		if refusal != nil && refusal.Error() != k.reason && ctx.Err() == nil {
			k.reason = refusal.Error()
			s.log.Warn("a new home has to wait", "reason", refusal)
		}
		if unsaved := new(UnsavedHomesError); errors.As(refusal, &unsaved) {
			k.awaited = unsaved.Nodes[0]
			_ = clock.Sleep(ctx, restingRound) // An ended context only ends the pause.
		}
	}()
}

func (p *planner) stillSilent(ctx context.Context, layout *placement.Layout, node shard.NodeID) bool {
	if _, known := layout.Node(node); !known {
		return false
	}
	router := route.New(layout, route.Options{Credentials: p.credentials, Operator: true})
	defer router.Close()
	return len(survey.Ask(ctx, router, []shard.NodeID{node}).Status) == 0
}
