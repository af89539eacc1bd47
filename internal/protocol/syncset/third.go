package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
)

// concession is how far a shard has given up its third disk (S12). With three hosts, one
// death leaves no choice. With more, writes wait for a third disk however long that takes.
type concession uint8

const (
	nothing concession = iota
	// forReads lets two members end rounds, before the followers run out of proof. For that, a new primary
	// commits its start entry, unless it has inherited a write. Readers would see that, while its writer is refused (P2).
	forReads
	forWrites
)

// NoThirdDisk is the problem of a primary that has two sound members, on a shard with four hosts or more.
const NoThirdDisk = "a write needs three disks, and no third host answers with a current copy, room and a working disk; " +
	"start or repair one of its nodes, or `cascade remove` those that are gone for good until three hosts are left"

// concede returns what to give up if no third disk can be had, and three members last worked at a time.
func (s *Set) concede(since shard.Instant) concession {
	switch {
	case !s.host.Layout.NeedsThreeDisks(s.copy.ID):
		return forWrites
	case s.host.Now.Sub(since) >= readsWaitForThird:
		return forReads
	}
	return nothing
}

// holdsOpenWrite reports that the log has a change which is not known to be committed.
func (s *Set) holdsOpenWrite() bool {
	for _, e := range s.copy.After(s.copy.Committed().Position) {
		for range e.Effects() {
			return true
		}
	}
	return false
}

// reviewConcession follows a failed search.
func (p *primary) reviewConcession() {
	s := &p.search
	if c := p.concede(min(p.turn.wholeAt, s.since)); c > s.conceded {
		s.conceded = c
		p.commit()
	}
}

// mayYetTakeOver reports that a silent member may be beyond a split, with enough hosts to commit, and still be waiting for
// this primary. A member waits for longer than readsWaitForThird only if one of the two is busy. To drop it would leave the
// shard with two members that can commit nothing, and nobody who could take it from them.
func (p *primary) mayYetTakeOver(o *other) bool {
	wasBusy := p.busyAt != 0 && o.peer.HeardAt.Sub(p.busyAt) < peer.HealWait
	if o.fault != silent || !wasBusy || p.host.Now.Sub(o.faultAt) > busyTakeoverWait {
		return false
	}
	layout := p.host.Layout
	beyond := slices.DeleteFunc(slices.Clone(layout.Keepers(p.copy.ID)), func(node shard.NodeID) bool {
		other := p.host.Peers.Get(node)
		return node == p.host.Self.Node || layout.Excused[node] || other.Down() || !other.Lost(choiceWait)
	})
	return layout.Hosts(beyond) >= shard.FullSet
}

// mayConfirm reports that what has committed is on enough disks for a writer to be told so.
func (p *primary) mayConfirm() bool { return p.hosts == shard.FullSet || !p.needsThird }
