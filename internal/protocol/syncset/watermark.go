package syncset

import (
	"cmp"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// watermark is a primary's side of rule S13. A member's disk that has gone back looks
// intact, and a recovery (S9) can tell only from most of the followers or from the control
// store. So whatever half of the followers do not show in time goes to the store.
type watermark struct {
	witnessed shard.Position
	panel     *panel // Nil if it must be found again.
	// due was committed two beats ago. Every poll of the panel has named it, or a later commit, since namedAt.
	due     shard.Position
	namedAt shard.Instant
	next    shard.Position // Committed one beat ago.
}

// checkers are the followers by which a member's disk is checked. Half of them must have
// each commit, whichever member's host is left out, since a host's disks go back together.
type checkers struct {
	followers []follower // Nearest first.
	half      int
	// hosts are those of the members that the followers can check. The others have only each other.
	hosts []string
}

type follower struct {
	node shard.NodeID
	host string
}

func (s *Set) listCheckers(nodes []shard.NodeID) (c checkers) {
	layout, config := s.host.Layout, s.copy.Config()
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

// tickWatermark judges the last poll, and puts the shard into the next.
func (p *primary) tickWatermark() {
	if !p.onBeat() {
		return
	}
	w, committed := &p.watermark, p.copy.Committed()
	if w.panel == nil || w.panel.layout != p.host.Layout.Version {
		w.panel, w.namedAt = p.panelOf(), p.host.Now
	}
	x := w.panel
	x.usedAt = p.host.Now
	switch {
	case committed.Position <= w.witnessed:
		return
	case len(x.hosts) == 0:
		p.host.Witness.Watermark(p.copy.ID, committed)
		return
	case w.due <= w.witnessed:
	case x.witnessed(p, w.due, w.namedAt):
		w.witnessed = w.due
	default:
		p.host.Witness.Watermark(p.copy.ID, committed)
	}
	w.due, w.namedAt, w.next = w.next, p.host.Now, committed.Position
	if w.due > w.witnessed {
		x.commits = append(x.commits, wire.PolledCommit{Shard: p.copy.ID, Due: w.due, Epoch: p.copy.Config().Epoch, Known: p.knownEnd()})
	}
}

// Rewound is the problem of a member that has lost both others, and lacks what a witness has.
const Rewound = "its machine has gone back to a snapshot, and it lacks writes that a follower has; " + startOrRecover

// rewound reports that a witness has synced a commit which this member lacks. It has not restarted, so its memory went back with its disk.
// Beside a second running member, it is the witness that is of another history.
func (s *Set) rewound() bool {
	c := s.copy
	beside := func(m shard.Member) bool { return m != s.host.Self && s.hears(m) }
	if !c.IsMember() || !c.InGeneration() || slices.ContainsFunc(c.Config().Members, beside) {
		return false
	}
	known := s.knownEnd()
	for _, t := range s.testimonies.heard {
		if t.Committed > known && t.Committed.Generation() == known.Generation() {
			return true
		}
	}
	return false
}

// knownEnd returns the furthest that any commit can have gone, unless this member has gone back.
func (s *Set) knownEnd() shard.Position {
	if p := s.primary; p != nil {
		return max(s.copy.Committed().Position, p.start.Position-1) // It wrote the rest itself.
	}
	return s.copy.Last().Position
}

// WatermarkIs takes the control store's answer to Witness.Watermark.
func (s *Set) WatermarkIs(p shard.Point) {
	if s.primary != nil && !s.primary.resignsOver(p) {
		s.primary.watermark.witnessed = max(s.primary.watermark.witnessed, p.Position)
	}
	if s.prepares() {
		s.preparation.watermark = &p
	}
	if r := s.recovery; r != nil && (r.watermark == nil || p.Position > r.watermark.Position) {
		r.watermark = &p
		s.Review()
	}
}
