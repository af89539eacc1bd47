package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// The planner raises the feature level in two steps. Once every node and member answers and supports a level, the
// layout needs it, and each of them marks its folder. Once all have, the level is put to use. So nothing
// new ever reaches a folder that an older program would open. See journal/feature-level.md.
const (
	// needsKey is put with every layout that needs a level, for those who cannot or need not read that.
	needsKey = keyPrefix + "level/needs"
	// heldKey is the operator's word that the level must not rise. In the layout, an older planner would drop it.
	heldKey = keyPrefix + "level/held"
)

// ErrTooOld reports a cluster that has left this program behind.
var ErrTooOld = errors.New("this program is too old for the cluster")

// checkNeeds returns ErrTooOld unless this program supports the level.
func checkNeeds(needs shard.Level) error { return refuseBelow(needs, shard.NewestLevel) }

func refuseBelow(needs, supports shard.Level) error {
	if needs <= supports {
		return nil
	}
	return fmt.Errorf("%w, which needs feature level %d; it supports level %d, so run a newer release", ErrTooOld, needs, supports)
}

// participant is what a node or control member has said of its levels.
type participant struct {
	wire.Holdout
	supports shard.Level // Zero for release 3b92399.
	saved    shard.Levels
	silent   bool
}

func nodeParticipants(l *placement.Layout, known map[shard.NodeID]registration) []participant {
	all := make([]participant, len(l.Nodes))
	for i, node := range l.Nodes {
		r, registered := known[node.ID]
		all[i] = participant{Holdout: wire.Holdout{Node: node.ID}, supports: r.Supports, saved: r.Levels, silent: !registered}
	}
	return all
}

// supported returns the registered nodes, without those that the cluster has left behind. Only an outside etcd lets them register.
func supported(known map[shard.NodeID]registration, l *placement.Layout) []placement.Node {
	return slices.DeleteFunc(nodesOf(known), func(n placement.Node) bool { return known[n.ID].Supports < l.Needs })
}

// NoteLevels gives the levels that a node's folder has seen, for its next registration.
func (c *Client) NoteLevels(levels shard.Levels) { c.levels.Store(&levels) }

// advance returns the next levels that these participants allow.
func advance(now shard.Levels, all []participant) shard.Levels {
	least := shard.Levels{Level: shard.NewestLevel, Needs: shard.NewestLevel}
	for _, p := range all {
		least = shard.Levels{Level: min(least.Level, p.saved.Needs), Needs: min(least.Needs, p.supports)}
	}
	return now.Max(least)
}

// levelBook is what the store says of the level, beside the layout and the registrations.
type levelBook struct{ held, outside bool }

func (c *Client) levelBook(ctx context.Context) (levelBook, error) {
	reply, err := c.guarded(ctx, clientv3.OpGet(heldKey), clientv3.OpGet(answerKey))
	if err != nil {
		return levelBook{}, err
	}
	return levelBook{held: entryOf(reply.Responses[0]) != nil, outside: entryOf(reply.Responses[1]) != nil}, nil
}

// allowedLevels returns how far a layout's levels may rise now. It calls the members only if the nodes allow a step.
func (p *planner) allowedLevels(ctx context.Context, l *placement.Layout, known map[shard.NodeID]registration) (next shard.Levels, members []participant, err error) {
	nodes := nodeParticipants(l, known)
	if advance(l.Levels, nodes) == l.Levels {
		return l.Levels, nil, nil
	}
	book, err := p.client.levelBook(ctx)
	if err == nil && !p.outside {
		members, err = p.client.memberParticipants(ctx)
	}
	if next = advance(l.Levels, append(nodes, members...)); book.held {
		next.Needs = l.Needs
	}
	return next, members, err
}

// firstLevels takes both steps at once, since a new cluster's folders hold nothing yet.
func (p *planner) firstLevels(ctx context.Context, draft *placement.Layout, known map[shard.NodeID]registration) (shard.Levels, error) {
	for began := time.Now(); ; {
		next, members, err := p.allowedLevels(ctx, draft, known)
		waits := slices.ContainsFunc(members, func(m participant) bool { return m.silent }) && time.Since(began) < founderPatience
		if err != nil || !waits {
			return shard.Levels{Level: next.Needs, Needs: next.Needs}, err
		}
		if err := clock.Sleep(ctx, roundEvery); err != nil {
			return shard.Levels{}, err
		}
	}
}

// raiseLevel takes the next step, if there is one.
func (s *steward) raiseLevel(ctx context.Context, known map[shard.NodeID]registration) error {
	old := s.layout
	if old.Level >= shard.NewestLevel || time.Since(s.levelTriedAt) < levelRest {
		return nil
	}
	defer func() { s.levelTriedAt = time.Now() }()
	// A rebuild may have begun from a layout that is older than what some node has saved.
	levels, when := old.Levels, stampIs(layoutKey, old.Version)
	for _, node := range old.Nodes {
		levels = levels.Max(known[node.ID].Levels)
	}
	if err := checkNeeds(levels.Needs); err != nil {
		return err
	}
	switch {
	case levels.Level < shard.OldestLevel && levels.Needs >= shard.OldestLevel: // The way back is closed already.
		levels.Level = shard.OldestLevel
	case levels.Level < shard.OldestLevel:
		if ready, err := s.readyForOldestLevel(ctx); err != nil || !ready {
			return err
		}
		levels, when = shard.OldestLevels, append(when, missing(heldKey))
	case levels == old.Levels && old.Basis == 0:
		var err error
		if levels, _, err = s.allowedLevels(ctx, old, known); err != nil {
			return err
		}
		// This step closes the way back, and a registration outlasts a node that the new release has brought down.
		if levels.Needs > old.Needs && !s.allRun(s.scout, levels.Needs) {
			levels.Needs = old.Needs
		}
		if levels.Needs > old.Needs {
			when = append(when, missing(heldKey))
		}
	}
	if levels == old.Levels {
		return nil
	}
	next, _ := old.Edit(func(l *placement.Layout) error { l.Levels = levels; return nil })
	if err := s.client.swap(ctx, when, putLayout(old, next)...); err != nil {
		return err
	}
	s.layout = next
	s.log.Info("raised the feature level", "in_use", levels.Level.Number(), "needed", levels.Needs)
	return nil
}

// readyForOldestLevel reports that a cluster which an earlier release has left below shard.OldestLevel may be raised
// to it, and logs why not. That takes one step, since no node of this release serves before it has saved that level.
func (s *steward) readyForOldestLevel(ctx context.Context) (bool, error) {
	holdouts, err := s.client.Holdouts(ctx, s.layout)
	if err != nil {
		return false, err
	}
	// The cluster is down meanwhile, so it waits only for what may still want the older rules.
	holdouts = slices.DeleteFunc(holdouts, func(h wire.Holdout) bool {
		state := s.layout.States[h.Node]
		givenUp := h.Why != wire.OneMachine && (state == placement.Dead || state == placement.Removing)
		return givenUp || h.Member != "" && h.Why == wire.Unheard || h.Why == wire.HeldByRebuild || h.Why == wire.HeldByPlanner
	})
	reasons := strings.Join(survey.FeatureLevel{Holdouts: holdouts}.Reasons(), "; and ")
	if reasons != "" && reasons != s.heldBackBy {
		s.log.Error("no node of this release serves until the feature level has risen", "level", s.layout.Level.Number(), "wanted", shard.OldestLevel, "held_back_by", reasons)
	}
	s.heldBackBy = reasons
	return len(holdouts) == 0, nil
}

// HoldLevel keeps the feature level from rising, or lets it rise again. It returns what a program
// must support by now, which a hold does not undo. That is zero if the store has no layout, as when it has lost its data.
// It binds the client.
//
// A hold keeps the way back to the last release open. It is off because the new level's features and fixes wait for
// its end. Turn it on before an upgrade that may have to be undone. See journal/feature-level.md.
func (c *Client) HoldLevel(ctx context.Context, hold bool) (shard.Level, error) {
	s, err := c.StoreState(ctx)
	if err == nil && s.Cluster == "" {
		err = ErrNoCluster
	}
	if err != nil {
		return 0, fmt.Errorf("%w; check --control", err)
	}
	c.Bind(s.Cluster, s.Floor)
	order := clientv3.OpDelete(heldKey)
	if hold {
		order = clientv3.OpPut(heldKey, "")
	}
	reply, err := c.guarded(ctx, order, clientv3.OpGet(needsKey))
	if err != nil || !s.Placed {
		return 0, err
	}
	return needsOf(valueOf(reply.Responses[1])).Number(), nil
}

// Holdouts says what keeps a layout's level below this program's newest.
func (c *Client) Holdouts(ctx context.Context, l *placement.Layout) ([]wire.Holdout, error) {
	book, err := c.levelBook(ctx)
	if err != nil {
		return nil, err
	}
	known := map[shard.NodeID]registration{}
	_, reply, err := c.bulk(ctx, clientv3.OpGet(nodePrefix, clientv3.WithPrefix()))
	if err == nil {
		err = addRegistrations(known, reply.Responses[0].GetResponseRange().GetKvs())
	}
	if err != nil {
		return nil, err
	}
	all := nodeParticipants(l, known)
	if !book.outside {
		members, err := c.memberParticipants(ctx)
		if err != nil {
			return nil, err
		}
		all = append(all, members...)
	}
	var found []wire.Holdout
	rising := l.Needs == shard.NewestLevel
	if book.held && !rising {
		found = append(found, wire.Holdout{Why: wire.HeldByOrder})
	}
	if l.Basis != 0 {
		found = append(found, wire.Holdout{Why: wire.HeldByRebuild})
	}
	if l.Needs < shard.Level4 {
		for _, node := range l.OnOneMachine(machinesOf(known)) {
			found = append(found, wire.Holdout{Node: node, Why: wire.OneMachine})
		}
	}
	for _, p := range all {
		switch {
		case p.silent:
			p.Why = wire.Unheard
		case p.supports < shard.NewestLevel:
			p.Why = wire.OlderRelease
		case rising && p.saved.Needs < l.Needs:
			p.Why = wire.Unsaved
		default:
			continue
		}
		found = append(found, p.Holdout)
	}
	if len(found) == 0 && book.outside {
		found = append(found, wire.Holdout{Why: wire.HeldByPlanner})
	}
	return found, nil
}
