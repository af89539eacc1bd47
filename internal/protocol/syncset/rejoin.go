package syncset

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// freeMoves covers a start, a failover and the way back. Each further one doubles the wait.
	freeMoves          = 8
	maxRejoinDoublings = 9
)

// rejoins counts a splinter's tries of a step in one config.
type rejoins int

// retryAfter returns how long it leaves a node alone that has failed to join it. That node
// serves the main cohort, so a first failure most likely came of the load that made the splinter.
func (r rejoins) retryAfter() time.Duration {
	return min(rejoinAfter<<min(max(r-1, 0), maxRejoinDoublings), slowCooldown)
}

// rejoin is rule S17. It takes a sound splinter one step toward its plan's main cohort, by S5 or S7,
// and reports whether it has. The way back to the plan waits for a minute of calm, which the
// cost of several sync sets may itself prevent. A shard that is there stays, unless a repair has just put it there.
func (p *primary) rejoin() bool {
	main, now := p.mainCohort(), p.host.Now
	if main == p.cohort || !p.started() || p.host.Leaving || now.Sub(max(p.moves.at, p.course.troubledAt, main.resizedAt)) < p.moves.calm() {
		return false
	}
	repaired := p.course.troubledAt != 0 && now.Sub(p.course.troubledAt) < ReturnAfter
	if p.chart(); len(p.course.steps) == 0 && !repaired || p.course.urgent {
		return false
	}
	for _, step := range p.host.Layout.StepsToward(p.copy.ID, shard.Nodes(p.copy.Config().Members), shard.Nodes(main.members)) {
		if p.mayRejoinBy(step, main) {
			p.rejoins++
			p.takeStep(step)
			return true
		}
	}
	return false
}

func (p *primary) mayRejoinBy(step placement.Step, main *cohort) bool {
	to := p.host.Peers.Get(step.Node)
	if failedAt, failed := p.dismissals[to.ID]; failed && p.host.Now.Sub(failedAt) < p.rejoins.retryAfter() {
		return false
	}
	if o := p.find(to.Member()); o != nil && o.space != wire.Ample {
		return false
	}
	to.Watch(candidatePingEvery)
	return to.Answers(candidateSilence+to.Slack()) && slices.Contains(main.members, to.Member()) && !p.node.benched(to.Member()) && p.hearsStore()
}
