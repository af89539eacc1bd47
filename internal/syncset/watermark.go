package syncset

import (
	"cmp"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// CommitsUnwitnessed is the problem of a primary that waits for its commits to be witnessed.
const CommitsUnwitnessed = "neither half of its followers nor the control store has its last commits; it takes writes again when either answers"

const (
	// pollsToShow is how many polls the followers have to show a commit, before it goes to the store.
	pollsToShow = 2
	// maxUnwitnessed is how long a polled commit may lack witnesses, before later ones wait for it.
	maxUnwitnessed = 1500 * time.Millisecond
)

// watermark is a primary's side of rule S13. A member's disk that has gone back looks
// intact, and a recovery (S9) can tell only from most of the followers or from the control
// store. So whatever half of the followers do not show in time goes to the store.
type watermark struct {
	period    shard.Instant // Of the last poll. All of a node's shards share their frames.
	witnessed shard.Position
	polls     []poll // Those that found more committed than is witnessed, oldest first.
	checkers  checkers
	layout    shard.LayoutVersion // Of the checkers. It is zero if they must be listed again.
}

// poll is how far the commits had come when the followers were asked.
type poll struct {
	committed shard.Position
	at        shard.Instant
}

// checkers are the followers by which a member's disk is checked. Half of them must have
// each commit, whichever member's host is left out, since a host's disks go back together.
type checkers struct {
	followers []follower // Nearest first.
	half      int
	// hosts are those of the members that the followers can check. Any other member recovers
	// only beside a second one.
	hosts []string
}

type follower struct {
	node shard.NodeID
	host string
}

func (s *Set) checkers() (c checkers) {
	layout, config := s.host.Layout, s.copy.Config()
	nodes, _ := s.witnessList()
	for _, node := range nodes {
		if _, member := config.Listed(node); !member {
			c.followers = append(c.followers, follower{node, layout.HostOf(node)})
		}
	}
	home := layout.RegionOf(s.host.Self.Node)
	distance := func(f follower) time.Duration { return layout.Distances.Between(home, layout.RegionOf(f.node)) }
	slices.SortStableFunc(c.followers, func(a, b follower) int { return cmp.Compare(distance(a), distance(b)) })
	c.half = max(1, (len(c.followers)+1)/2)
	for _, m := range config.Members {
		if host := layout.HostOf(m.Node); c.halfApartFrom(host, func(shard.NodeID) bool { return true }) {
			c.hosts = append(c.hosts, host)
		}
	}
	return c
}

// halfApartFrom reports that half of the followers meet a condition, and are on other hosts than this one.
func (c *checkers) halfApartFrom(host string, meets func(shard.NodeID) bool) bool {
	return count(c.followers, func(f follower) bool { return f.host != host && meets(f.node) }) >= c.half
}

func (p *primary) tickWatermark() {
	w, now := &p.watermark, p.host.Now
	period, committed := now/shard.Instant(resendEvery), p.copy.Committed()
	if period == w.period || committed.Position <= w.witnessed {
		return
	}
	if w.period = period; w.layout != p.host.Layout.Version {
		w.checkers, w.layout = p.checkers(), p.host.Layout.Version
	}
	var due shard.Position
	for _, earlier := range w.polls {
		if period-earlier.at/shard.Instant(resendEvery) >= pollsToShow {
			due = earlier.committed
		}
	}
	if n := len(w.polls); len(w.checkers.hosts) > 0 && (n == 0 || w.polls[n-1].committed < committed.Position) {
		w.polls = append(w.polls, poll{committed.Position, now})
	}
	switch {
	case len(w.checkers.hosts) > 0 && p.pollFollowers(due):
		p.witnessedTo(due)
	case len(w.checkers.hosts) == 0 || due > w.witnessed:
		p.host.Witness.Watermark(p.copy.ID, committed)
	}
}

// pollFollowers asks the nearest followers how far they have synced, and reports whether
// enough of them had reached a position when they last answered.
func (p *primary) pollFollowers(due shard.Position) bool {
	c := &p.watermark.checkers
	lacking := slices.Repeat([]int{c.half}, len(c.hosts))
	for _, f := range c.followers {
		p.canvass(f.node, shard.Intent{Epoch: p.copy.Config().Epoch})
		for i, host := range c.hosts {
			if f.host != host && p.testimonies.heard[f.node].Committed >= due {
				lacking[i]--
			}
		}
		if slices.Max(lacking) <= 0 {
			return true
		}
	}
	return false
}

func (p *primary) witnessedTo(position shard.Position) {
	w := &p.watermark
	waited := p.awaitsWitnesses()
	w.witnessed = max(w.witnessed, position)
	if w.polls = slices.DeleteFunc(w.polls, func(q poll) bool { return q.committed <= position }); waited && p.Leads() {
		p.commit()
	}
}

// awaitsWitnesses reports that nothing may commit, since an earlier commit has long been
// known to the members alone.
func (p *primary) awaitsWitnesses() bool {
	polls := p.watermark.polls
	return len(polls) > 0 && p.host.Now.Sub(polls[0].at) > maxUnwitnessed
}

// WatermarkIs takes the control store's answer to Witness.Watermark.
func (s *Set) WatermarkIs(p shard.Point) {
	if s.primary != nil && !s.primary.resignsOver(p) {
		s.primary.witnessedTo(p.Position)
	}
	if r := s.recovery; r != nil && (r.watermark == nil || p.Position > r.watermark.Position) {
		r.watermark = &p
		s.Review()
	}
}
