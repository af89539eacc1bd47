package control

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// steward looks after a cluster whose shards are placed. It only times its steps
// by what it remembers, so the next planner carries on from the layout alone.
type steward struct {
	*planner
	layout  *placement.Layout
	scout   *survey.Scout
	patcher patcher

	firstArrival, lastArrival time.Time
	restingAt                 shard.LayoutVersion // The last version that left nothing to do.
	restingSince              time.Time
	levelTriedAt              time.Time
	heldBackBy                string // As last logged.
	homes                     homeKeeper

	machines      map[shard.NodeID]shard.MachineID // As the nodes have registered them.
	machinesSince time.Time
}

// tend keeps the layout in step with the registrations, the operator's orders and
// the nodes' progress, until a call fails.
func (p *planner) tend(ctx context.Context, layout *placement.Layout, known map[shard.NodeID]registration, latest <-chan map[shard.NodeID]registration) error {
	if p.scout == nil || p.scouted != layout.Cluster {
		p.dismissScout()
		p.scout, p.scouted = survey.NewScout(layout, p.credentials), layout.Cluster
	}
	s := &steward{planner: p, layout: layout, scout: p.scout}
	if p.noRestores && layout.Policy.SnapshotRestores == placement.RestoresPossible {
		p.log.Warn(`--no-snapshot-restores is not used, since "cascade control set" has turned it off`)
	}
	ordered := make(chan *placement.Layout, 1)
	go p.client.WatchLayout(ctx, layout, func(l *placement.Layout) { keepLatest(ordered, l) })
	calls, err := p.attend(ctx)
	if err != nil {
		return err
	}
	for nodes := supported(known, s.layout); ; {
		before := s.layout.Version
		if s.layout.Level >= shard.OldestLevel { // Below it, the layout stays as the release that made it has left it.
			s.keepHomes(ctx, s.layout)
			err = s.round(ctx, nodes, known)
		}
		if err == nil {
			err = s.raiseLevel(ctx, known)
		}
		if err == nil && s.layout.Version == before {
			err = calls.answer(ctx, before)
		}
		if err != nil {
			return err
		}
		if clock.Sleep(ctx, roundEvery) != nil {
			return context.Cause(ctx)
		}
		select {
		case known = <-latest:
			nodes = supported(known, s.layout)
		default:
		}
		select {
		case l := <-ordered:
			if l.Version > s.layout.Version {
				s.layout, s.patcher = l, patcher{} // An order stores the whole layout, and removes the base.
			}
		case <-p.client.Alerts(): // After a rebuild the watch hears nothing, and an idle round makes no call.
			if _, err := p.client.guarded(ctx); err != nil {
				return err
			}
		default:
		}
	}
}

func (p *planner) dismissScout() {
	if p.scout != nil {
		p.scout.Close()
		p.scout = nil
	}
}

// keepLatest replaces what a channel of one place holds. It needs a single sender.
func keepLatest[T any](latest chan T, value T) {
	select {
	case <-latest:
	default:
	}
	latest <- value
}

func (s *steward) round(ctx context.Context, nodes []placement.Node, known map[shard.NodeID]registration) error {
	old := s.layout
	admitted, _ := placement.Admit(*old, s.settleHosts(nodes, known)...)
	arriving := s.arriving(len(admitted.Nodes) > len(old.Nodes))
	s.scout.Look(old)
	resting := admitted.Version == s.restingAt && time.Since(s.restingSince) < restingRound
	if resting && maps.Equal(s.scout.ContendedHosts(), old.ContendedHosts) {
		return nil
	}
	next, _ := admitted.Edit(func(l *placement.Layout) error {
		if l.Policy == (placement.Policy{}) { // An earlier release made the layout.
			l.Policy = s.spec.Policy()
		}
		if s.noRestores && l.Policy.SnapshotRestores == "" {
			_ = l.SetRestores(placement.NoRestores) // A later round repeats it, if the feature level is too low.
		}
		l.Advance(s.scout, arriving)
		return nil
	})
	if next.Version == old.Version {
		if len(old.Unsettled()) == 0 && !arriving {
			s.restingAt, s.restingSince = old.Version, time.Now()
		}
		return nil
	}
	next.Version = old.Version + 1
	when, ops := s.patcher.put(old, next)
	if err := s.client.swap(ctx, append(when, stampIs(layoutKey, old.Version)...), ops...); err != nil {
		return err
	}
	s.layout = next
	s.describe(old, placement.Diff(old, next))
	return nil
}

// arriving reports that more new nodes may be about to come.
func (s *steward) arriving(someCame bool) bool {
	now := time.Now()
	if someCame {
		if now.Sub(s.lastArrival) >= arrivalGap {
			s.firstArrival = now
		}
		s.lastArrival = now
	}
	return now.Sub(s.lastArrival) < arrivalGap && now.Sub(s.firstArrival) < maxArrival
}

// describe logs a change. Moves are many, so `cascade status` follows those.
func (s *steward) describe(old *placement.Layout, change placement.Change) {
	log := s.log.With("layout", change.Version)
	if len(change.Nodes) > 0 {
		log.Info("nodes joined or moved", "nodes", len(s.layout.Nodes))
	}
	if len(change.Groups) > 0 {
		log.Info("the nodes of some groups changed", "groups", len(change.Groups))
	}
	for node, state := range s.layout.States {
		if state == placement.Dead && old.States[node] != state {
			log.Warn("a node has been silent for too long, and is being replaced", "node", node)
		}
		if state == placement.Drained && old.States[node] != state {
			log.Warn("a node does not catch up, and is drained so that a move can end; mend it, and run `cascade undrain`", "node", node)
		}
	}
	for host := range s.layout.ContendedHosts {
		if !old.ContendedHosts[host] {
			log.Warn("a host is short of processor time, so roles and reads leave it", "host", host, "contention", fmt.Sprintf("%.1f", s.scout.Contention(host)))
		}
	}
	for host := range old.ContendedHosts {
		if !s.layout.ContendedHosts[host] {
			log.Info("a host has processor time again", "host", host)
		}
	}
	for node := range s.layout.Excused {
		if !old.Excused[node] {
			log.Info("a node is silent, so recoveries will not wait for it", "node", node)
		}
	}
	for _, node := range change.Gone {
		log.Info("a node was removed", "node", node)
	}
}
