package syncset

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// maxOpenPolls is how many polls a follower may leave unanswered before it gets fewer.
	maxOpenPolls = 2
	// A panel of up to smallPanel followers can afford to ask them all.
	smallPanel = 8
)

// panel is the followers that witness the commits of some of a primary's shards (S13).
// They get one poll for all those shards, and give one answer.
type panel struct {
	checkers
	id        wire.Panel
	layout    shard.LayoutVersion
	members   []shard.NodeID
	witnesses []shard.NodeID
	seats     []seat // By follower.

	usedAt  shard.Instant
	commits []wire.PolledCommit // For the poll of this beat.
	// judged is the poll that was last judged in this beat, and clean that enough followers lacked nothing of it.
	judged shard.Instant
	clean  bool
}

// seat is what a follower has been asked, and has said.
type seat struct {
	peer     *peer.Peer
	askedAt  shard.Instant
	owedAt   shard.Instant // Since when it has left a poll unanswered, or zero.
	open     int
	answered shard.Instant // The newest poll that it has answered,
	lacking  []shard.ID    // and what it lacked of that, in order.
}

// panelOf returns the panel of a shard's members and witnesses.
func (p *primary) panelOf() *panel {
	n, layout := p.node, p.host.Layout.Version
	members := shard.Nodes(p.copy.Config().Members)
	witnesses, _ := p.witnessList()
	i := slices.IndexFunc(n.panels, func(x *panel) bool {
		return x.layout == layout && slices.Equal(x.members, members) && slices.Equal(x.witnesses, witnesses)
	})
	if i >= 0 {
		return n.panels[i]
	}
	n.lastPanel++
	x := &panel{checkers: p.roll().checkers, id: n.lastPanel, layout: layout, members: members, witnesses: witnesses}
	for _, f := range x.followers {
		x.seats = append(x.seats, seat{peer: p.host.Peers.Get(f.node)})
	}
	n.panels = append(n.panels, x)
	return x
}

// reach returns how many of the nearest followers it takes for half of them to meet a condition,
// whichever member's host is left out. It reports false if all of them are too few.
func (x *panel) reach(meets func(*seat) bool) (int, bool) {
	lacking := slices.Repeat([]int{x.half}, len(x.hosts))
	for i, f := range x.followers {
		if !meets(&x.seats[i]) {
			continue
		}
		for j, host := range x.hosts {
			if f.host != host {
				lacking[j]--
			}
		}
		if slices.Max(lacking) <= 0 {
			return i + 1, true
		}
	}
	return len(x.followers), false
}

// witnessed reports that enough followers have synced a commit, which the polls have named since a time.
// The shards are looked at one by one only if some differ.
func (x *panel) witnessed(p *primary, commit shard.Position, named shard.Instant) bool {
	if x.judged != named {
		x.judged = named
		_, x.clean = x.reach(func(s *seat) bool { return s.answered >= named && len(s.lacking) == 0 })
	}
	if x.clean {
		return true
	}
	_, enough := x.reach(func(s *seat) bool {
		_, lacks := slices.BinarySearch(s.lacking, p.copy.ID)
		return s.answered >= named && !lacks || p.testimony(s.peer.ID).Committed >= commit
	})
	return enough
}

// Poll comes after the Tick of every Set.
func (n *Node) Poll() {
	now := n.host.Now
	if n.beat.at != now {
		return
	}
	n.panels = slices.DeleteFunc(n.panels, func(x *panel) bool {
		if len(x.commits) > 0 {
			x.poll(now)
		}
		x.commits, x.judged = x.commits[:0], 0
		return x.usedAt != now
	})
}

// poll asks the nearest followers, and one more for each that is gone or behind the others.
// If most are behind, so would the rest be, and asking them would only make this node later.
func (x *panel) poll(now shard.Instant) {
	behind := func(s *seat) bool { return len(s.lacking) > 0 || s.owes(now) > resendEvery/2 }
	gone := func(s *seat) bool {
		return s.owes(now) > reportLife && now.Sub(s.peer.HeardAt) > reportLife+s.peer.Slack()
	}
	width, _ := x.reach(func(s *seat) bool { return !gone(s) })
	late := 0
	for i := range width {
		if s := &x.seats[i]; behind(s) && !gone(s) {
			late++
		}
	}
	if 2*late <= x.half || len(x.seats) <= smallPanel {
		width, _ = x.reach(func(s *seat) bool { return !behind(s) })
	}
	poll := wire.Poll{Panel: x.id, Sent: now, Commits: x.commits}
	for i := range width {
		x.seats[i].ask(&poll)
	}
}

// owes returns how long a follower has left a poll unanswered.
func (s *seat) owes(now shard.Instant) time.Duration {
	if s.owedAt == 0 {
		return 0
	}
	return now.Sub(s.owedAt)
}

func (s *seat) ask(poll *wire.Poll) {
	if s.owes(poll.Sent) == 0 {
		s.owedAt = poll.Sent
	} else if s.open >= maxOpenPolls && poll.Sent.Sub(s.askedAt) < reportLife+s.peer.Slack() {
		return
	}
	s.askedAt, s.open = poll.Sent, s.open+1
	s.peer.Send(wire.Control, 0, poll)
}

// OnPolled takes a follower's answer.
func (n *Node) OnPolled(from *peer.Peer, m *wire.Polled) {
	i := slices.IndexFunc(n.panels, func(x *panel) bool { return x.id == m.Panel })
	if i < 0 || m.Asker != n.host.Self.Boot {
		return
	}
	for j := range n.panels[i].seats {
		if s := &n.panels[i].seats[j]; s.peer == from && m.Sent > s.answered && m.Sent <= s.askedAt {
			s.answered, s.lacking = m.Sent, append(s.lacking[:0], m.Lacking...)
			if slices.Sort(s.lacking); m.Sent == s.askedAt {
				s.owedAt, s.open = 0, 0
			} else {
				s.owedAt, s.open = s.askedAt, 1
			}
		}
	}
}
