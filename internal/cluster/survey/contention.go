package survey

import (
	"fmt"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// useLook is how often a scout asks the primaries, and the nodes of hosts that may be contended, unless they are many.
	useLook = time.Second
	// minUsePeriod is the shortest time over which a node's times are turned into a use.
	minUsePeriod = useLook * 3 / 4
	// recoveryTime is how long a restarted node may be busy with its logs and with clients that return.
	recoveryTime = time.Minute
	// useLife is how long the use of a silent node counts, since a starved one misses a question now and then.
	useLife = 5 * time.Second
	// fullFrom is the share of a machine from which the slowest requests take several times as long.
	fullFrom = 0.6
)

// takeTimes turns a node's totals into a use.
func (seen *sighting) takeTimes(totals wire.ProcessorTimes) {
	t, same := totals.Since(seen.times)
	switch {
	case !same:
		seen.times, seen.use = totals, nil
	case t.Lived >= minUsePeriod:
		period := t.Lived.Seconds()
		seen.times, seen.use = totals, &placement.ProcessorUse{
			Processors: t.Processors, Count: t.Count, Recovering: totals.Restarted && totals.Lived < recoveryTime,
			Ran: t.Ran.Seconds() / period, Queued: t.Queued.Seconds() / period,
			Taken: t.Taken(), Stolen: t.Stolen.Seconds() / period / float64(t.Count),
		}
	}
}

// gaugeHosts reviews the hosts' contention, and asks the nodes whose readings matter most.
// A starved primary holds up every write, so it cannot wait for the next sweep.
func (s *Scout) gaugeHosts(now time.Time) {
	uses := make(map[shard.NodeID]placement.ProcessorUse, len(s.nodes))
	for node, seen := range s.nodes {
		if seen.use != nil && s.Silence(node) < useLife {
			uses[node] = *seen.use
		}
	}
	// A planner that has been held up has seen nothing meanwhile.
	s.contended = s.gauge.Review(s.layout, uses, min(now.Sub(s.gaugedAt), useLook))
	s.gaugedAt = now
	watched := map[shard.NodeID]bool{}
	for _, home := range s.layout.Homes {
		watched[home.Members[0]] = true
	}
	for node := range uses {
		if s.gauge.Doubts(node) {
			watched[node] = true
		}
	}
	every := max(useLook, time.Duration(len(watched))*sweepPace, s.copyTime())
	for node := range watched {
		s.askIfDue(node, now, every)
	}
}

// Contention implements placement.Facts.
func (s *Scout) Contention(host string) placement.Contention { return s.gauge.Contention(host) }

// ContendedHosts implements placement.Facts.
func (s *Scout) ContendedHosts() map[string]bool { return s.contended }

// examineProcessors finds a machine that stays full.
func (s *Survey) examineProcessors(f *findings, node shard.NodeID) {
	if status := s.Status[node]; status != nil && status.Fullness > fullFrom {
		f.add(finding{Warning, NeedsAttention, fmt.Sprintf("its machine has been over %.0f%% busy for minutes, which slows the slowest requests", 100*fullFrom),
			"Add machines, or take other programs off this one. Time that a hypervisor steals counts as busy."}, node)
	}
}
