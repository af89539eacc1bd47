package syncset

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// concession is how far a shard has given up its third disk (S12). With three hosts, one
// death leaves no choice. With more, two have failed at once. Silence is often brief, and so
// is a restart. For those the shard waits as long as its promises allow.
type concession uint8

const (
	nothing concession = iota
	// forReads lets two members end rounds, before the followers run out of proof. For that,
	// a new primary commits the log that it inherited.
	forReads
	forWrites
)

// concede returns what to give up, if only these nodes might yet be the third disk, and
// three members last worked at a time.
func (s *Set) concede(absent []shard.NodeID, since shard.Instant) concession {
	layout := s.host.Layout
	absent = slices.DeleteFunc(absent, func(node shard.NodeID) bool { return layout.States[node] == placement.Dead })
	switch waited := s.host.Now.Sub(since); {
	case waited >= thirdDiskWait || layout.Hosts(absent) < 2:
		return forWrites
	case waited >= thirdDiskWait/2:
		return forReads
	}
	return nothing
}

// thirdDiskWait leaves the rest of P5's 10 s for a takeover and for the client.
const thirdDiskWait = 6 * time.Second

// reviewConcession follows a failed search.
func (p *primary) reviewConcession() {
	s := &p.search
	var absent []shard.NodeID
	for _, option := range s.options {
		if !slices.Contains(s.ruledOut, option) || slices.Contains(s.tardy, option) {
			absent = append(absent, option.ID)
		}
	}
	if c := p.concede(absent, min(p.turn.wholeAt, s.since)); c > s.conceded {
		s.conceded = c
		p.commit()
	}
}
