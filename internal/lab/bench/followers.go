package bench

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/shard"
)

// followersReads says how the reads of a stretch of time were spread.
type followersReads struct {
	Followers int `json:"followers"`
	// Served leaves out a follower that was a member when the stretch began, since clients spare members.
	Served map[shard.NodeID]uint64 `json:"followers_reads,omitempty"`
}

// followersReads takes a period's reads by node. The parts of a pooled load all read from the same
// followers, so it then goes by those followers' own counts, in the surveys around the period.
func (l *Load) followersReads(w *Period, byNode map[shard.NodeID]uint64, before, after *survey.Survey) followersReads {
	l.mu.Lock()
	defer l.mu.Unlock()
	f := followersReads{Followers: len(l.followsSince), Served: map[shard.NodeID]uint64{}}
	for node, since := range l.followsSince {
		served := byNode[node]
		if l.opts.Pooled > 0 && l.region != "" {
			_, counts := Growth(before, after, node)
			served = counts.Reads
		}
		if since <= w.opened {
			f.Served[node] = served
		}
	}
	return f
}

// add takes in the followers of another generator.
func (f *followersReads) add(other followersReads) {
	f.Followers += other.Followers
	f.Served = folded(f.Served, other.Served, func(a, b uint64) uint64 { return a + b })
}

// evenness adds up, over stretches of time, what each follower served and what the mean one did meanwhile.
type evenness map[shard.NodeID]struct{ served, mean float64 }

func (e evenness) add(f followersReads, answered uint64) {
	for node, served := range f.Served {
		sum := e[node]
		sum.served += float64(served)
		sum.mean += float64(answered) / float64(f.Followers)
		e[node] = sum
	}
}

// shares returns those of the least busy and the busiest follower, or 1 if none can be judged.
func (e evenness) shares() (least, most float64) {
	var all []float64
	for _, sum := range e {
		if sum.mean > 0 {
			all = append(all, sum.served/sum.mean)
		}
	}
	if len(all) == 0 {
		return 1, 1
	}
	return slices.Min(all), slices.Max(all)
}
