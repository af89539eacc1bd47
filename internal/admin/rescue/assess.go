package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// ErrNotWaiting reports a shard that needs no operator.
var ErrNotWaiting = errors.New("needs no recovery")

// Copy is what one node that answered holds of a shard.
type Copy struct {
	Member shard.Member // The node, under its current boot.
	wire.CopyStatus
}

// copiesOf sorts a shard's keepers into those that showed a copy, and the others.
func copiesOf(s *survey.Survey, id shard.ID) (copies []Copy, silent []shard.NodeID) {
	for _, node := range s.Keepers(id) {
		if status := s.Copy(node, id); status != nil {
			copies = append(copies, Copy{Member: shard.Member{Node: node, Boot: s.Status[node].Boot}, CopyStatus: *status})
		} else {
			silent = append(silent, node)
		}
	}
	return copies, silent
}

// byLog puts the higher log first. Among equals the planned members go first, so that
// a group's shards end up sharing a sync set again.
func byLog(a, b Copy, planned []shard.NodeID) int {
	return cmp.Or(
		placement.First(a.Last.Outranks(b.Last), b.Last.Outranks(a.Last)),
		placement.AsListed(planned, a.Member.Node, b.Member.Node),
	)
}

// byCommit orders two copies of the same log by how much they know to be committed.
// The rest of a promoted log's rows get new versions, so that part should be short.
func byCommit(a, b Copy) int {
	if a.Last != b.Last {
		return 0
	}
	return cmp.Compare(b.Committed.Position, a.Committed.Position)
}

// Proposal is how one shard would be recovered.
type Proposal struct {
	Stored shard.Config
	Next   shard.Config
	Copies []Copy         // The promoted one first.
	Silent []shard.NodeID // Holders that did not answer.
}

// Assess returns the proposal for a shard, given its config in the store. The
// error is ErrNotWaiting if the shard works, or has a member that can take over.
func Assess(s *survey.Survey, stored shard.Config) (Proposal, error) {
	p := Proposal{Stored: stored}
	p.Copies, p.Silent = copiesOf(s, stored.Shard)
	stranded := slices.ContainsFunc(p.Copies, func(c Copy) bool { return syncset.Strands(c.Problem) })
	for _, c := range p.Copies {
		node := c.Member.Node
		if c.Writable {
			return p, fmt.Errorf("shard %d %w: %s takes its writes", stored.Shard, ErrNotWaiting, node)
		}
		if !stranded && stored.Has(c.Member) && c.Role != wire.Follower && stored.Generation.Continues(c.Last) {
			return p, fmt.Errorf("shard %d %w: its member %s is running and intact", stored.Shard, ErrNotWaiting, node)
		}
	}
	if err := p.choose(s); err != nil {
		return p, fmt.Errorf("shard %d cannot be recovered: %w", stored.Shard, err)
	}
	return p, nil
}

func (p *Proposal) choose(s *survey.Survey) error {
	if p.Stored.Epoch == 0 {
		return errors.New("the control store has no config for it")
	}
	if len(p.Copies) == 0 {
		return errors.New("none of its nodes answers; start them first")
	}
	epoch, generation := p.Stored.Epoch, p.Stored.Generation
	for _, c := range p.Copies {
		epoch = max(epoch, c.Config.Epoch, c.Last.Epoch, c.Committed.Epoch)
		generation = max(generation, c.Config.Generation, c.Last.Position.Generation(), c.Committed.Position.Generation())
	}
	if generation >= shard.MaxGeneration {
		return fmt.Errorf("it has used all %d generations", shard.MaxGeneration)
	}

	planned, committed := s.Layout.Homes[p.Stored.Shard].Members, p.Committed()
	slices.SortStableFunc(p.Copies, func(a, b Copy) int {
		return cmp.Or(
			placement.First(!a.Tainted, !b.Tainted),
			placement.First(a.reaches(committed), b.reaches(committed)),
			byCommit(a, b),
			byLog(a, b, planned),
		)
	})
	primary, _ := s.Layout.Node(p.Copies[0].Member.Node)
	partners := slices.DeleteFunc(slices.Clone(p.Copies), func(c Copy) bool {
		n, _ := s.Layout.Node(c.Member.Node)
		return n.Host == primary.Host || s.Status[n.ID].Leaving
	})
	if len(partners) == 0 {
		return fmt.Errorf("its best copy is on %s, and a sync set needs a second node on another host; start one, even with an empty folder", primary.ID)
	}
	partner := slices.MinFunc(partners, func(a, b Copy) int { return placement.AsListed(planned, a.Member.Node, b.Member.Node) })
	p.Next = shard.Config{
		Shard: p.Stored.Shard, Epoch: epoch + 1, Generation: generation.AfterLoss(),
		Members: []shard.Member{p.Copies[0].Member, partner.Member},
	}
	return nil
}

// outrunSilent is for a store that may have gone back. The silent nodes may then hold later epochs and
// generations than it knows. Their copies give way only to a higher epoch, and their positions must not be used again.
func (p *Proposal) outrunSilent() {
	if len(p.Silent) == 0 {
		return
	}
	p.Next.Epoch += epochGap
	if left := shard.MaxGeneration - p.Next.Generation; left > generationGap {
		p.Next.Generation = (p.Next.Generation + min(generationGap, left/2)).AfterLoss()
	}
}

// Committed returns the highest point that any sound copy knows to be committed.
func (p *Proposal) Committed() shard.Point {
	return slices.MinFunc(p.Copies, func(a, b Copy) int {
		return cmp.Or(placement.First(!a.Tainted, !b.Tainted), cmp.Compare(b.Committed.Position, a.Committed.Position))
	}).Committed
}

// reaches reports whether the copy contains a committed point, as far as the ends
// of its log show. A log that is long enough but of an older epoch ends in a
// discarded tail.
func (c Copy) reaches(committed shard.Point) bool {
	if c.Last.Position == committed.Position {
		return c.Last == committed
	}
	return c.Last.Position > committed.Position && c.Last.Epoch >= committed.Epoch
}

// same reports whether q would do just what p showed.
func (p *Proposal) same(q Proposal) bool {
	return p.Stored.Epoch == q.Stored.Epoch && p.Copies[0].Last == q.Copies[0].Last
}
