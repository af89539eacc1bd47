package dashboard

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const maxProblems = 12

// Overview is a whole cluster in a few kilobytes, plus a byte for each shard.
type Overview struct {
	Cluster shard.ClusterID `json:"cluster"`
	At      wire.Micros     `json:"at"`
	Refresh time.Duration   `json:"refresh_ns"` // When the next is worth asking for.
	// Measuring says that most nodes have only now begun a period, so rates are not known yet.
	Measuring    bool      `json:"measuring"`
	Problems     []Problem `json:"problems"`
	MoreProblems int       `json:"more_problems"`
	Writable     int       `json:"writable"` // Shards.
	Total        Figures   `json:"total"`
	Regions      []Figures `json:"regions"`
	Homes        []Home    `json:"homes,omitempty"`
	// Heat has a character for each shard: '0' to '9' for its load beside the
	// hottest's, or 'x' if it takes no writes.
	Heat      string     `json:"heat"`
	HotShards []HotShard `json:"hot_shards"`
	HotKeys   []HotKey   `json:"hot_keys"`
	Events    []Event    `json:"events"` // Newest first.
	// Level is the feature level, and LevelHeldBy says what keeps it from rising.
	Level       shard.Level `json:"feature_level"`
	LevelHeldBy []string    `json:"level_held_by,omitempty"`

	period time.Duration // The longest that a rate is averaged over.
}

// Problem is a survey.Problem whose size does not grow with the cluster.
type Problem struct {
	Severity survey.Severity `json:"severity"`
	Alert    survey.Alert    `json:"alert"`
	Where    string          `json:"where"`
	What     string          `json:"what"`
	Advice   string          `json:"advice"`
	Shard    *shard.ID       `json:"shard"` // One that has the problem.
}

// Home is a survey.HomeSummary that only counts the shards which are away.
type Home struct {
	survey.HomeSummary
	Away    int      `json:"away"`
	Remarks []string `json:"remarks,omitempty"`
}

// Watcher makes overviews, and remembers events from one to the next. Its zero
// value is ready. It is not safe for concurrent use.
type Watcher struct {
	seen    map[shard.NodeID]wire.Micros
	history history
	uneven  map[shard.Region]steadyFlag
	used    *route.Router
}

// Look asks every node once.
func (w *Watcher) Look(ctx context.Context, router *route.Router) *Overview {
	if w.seen == nil {
		w.seen, w.uneven = map[shard.NodeID]wire.Micros{}, map[shard.Region]steadyFlag{}
	}
	s, pulses := survey.Pulses(ctx, router, w.seen)
	if w.used != router && len(s.Silent) > 0 {
		// Thousands of first handshakes at once can make a healthy node miss the timeout.
		s, pulses = survey.Pulses(ctx, router, w.seen)
	}
	w.used = router
	o := &Overview{Cluster: s.Layout.Cluster, At: wire.MicrosOf(time.Now())}
	s.AskHoldouts(ctx, router)
	level := s.FeatureLevel()
	o.Level, o.LevelHeldBy = level.Level, level.Reasons()
	measured := 0
	for _, p := range pulses {
		if p.Traffic.Period > 0 {
			measured++
			o.period = max(o.period, p.Traffic.Period)
		}
		if n := len(p.Events); n > 0 {
			w.seen[p.Node] = p.Events[n-1].At
		}
	}
	o.Measuring = 2*measured < len(pulses)
	if o.Refresh = minRefresh; !o.Measuring {
		o.Refresh = max(minRefresh, time.Duration(len(s.Layout.Nodes))*time.Second/nodesPerSecond)
	}
	o.Events = w.history.add(pulses)
	o.addProblems(s.Problems())
	o.addFigures(s, pulses)
	o.addHeat(s, pulses)
	for _, h := range s.Homes(pulses) {
		if !o.Measuring {
			w.uneven[h.Name] = w.uneven[h.Name].after(h.Uneven)
			h.Uneven = w.uneven[h.Name].shown
		}
		o.Homes = append(o.Homes, Home{HomeSummary: h, Away: len(h.Away), Remarks: h.Remarks()})
	}
	return o
}

func (o *Overview) addProblems(all []survey.Problem) {
	o.Problems, o.MoreProblems = []Problem{}, max(0, len(all)-maxProblems)
	for _, p := range all[:len(all)-o.MoreProblems] {
		short := Problem{Severity: p.Severity, Alert: p.Alert, Where: p.Where(), What: p.What, Advice: p.Advice}
		if len(p.Shards) > 0 {
			short.Shard = &p.Shards[0]
		}
		o.Problems = append(o.Problems, short)
	}
}

func (o *Overview) addFigures(s *survey.Survey, pulses []*wire.Pulse) {
	regions := map[shard.Region]*tally{}
	var total tally
	missing := s.SilentCopies()
	for _, node := range s.Layout.Nodes {
		if regions[node.Region] == nil {
			regions[node.Region] = &tally{Figures: Figures{Region: node.Region}}
		}
		regions[node.Region].Nodes++
		total.Nodes++
		regions[node.Region].Copies += missing[node.ID]
		total.Copies += missing[node.ID]
	}
	lags := newLagFinder(s, pulses)
	for _, p := range pulses {
		lag := lags.of(p)
		total.add(p, lag)
		regions[s.Layout.RegionOf(p.Node)].add(p, lag)
	}
	o.Total = total.finish()
	for _, region := range slices.Sorted(maps.Keys(regions)) {
		o.Regions = append(o.Regions, regions[region].finish())
	}
}
