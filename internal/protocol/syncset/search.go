package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
)

// search is a primary's hunt for a joiner.
type search struct {
	members  []shard.Member // The sound members that it is for.
	options  []*peer.Peer   // Best first.
	since    shard.Instant
	ruledOut []*peer.Peer // They answer, but have no copy or did not sync in time.
	unsynced []*peer.Peer // Those of them that answered rounds, so that their disks are the cause.
	// failed says that no other host with a copy could be reached, so two members may soon
	// end rounds, or on three hosts commit (S12). The search goes on, and
	// commits wait for a joiner once it has caught up.
	failed    bool
	conceded  concession
	desperate bool // It last wanted a joiner that none of the answering options would do for.
}

const (
	// firstOptions is how many nodes a search pings at first. If none of them will
	// do within choiceWait, it pings all.
	firstOptions = 3
	// maxInvited bounds how many nodes are invited at once.
	maxInvited = 32
)

// ranking is the last few lists of options that a cohort's shards have worked out. The others want the same.
type ranking struct {
	layout *placement.Layout
	lists  []optionList
}

// keptLists covers the steps of one takeover.
const keptLists = 4

// optionList is the nodes that could join some members, best first.
type optionList struct {
	members []shard.Member
	options []*peer.Peer
}

// newSearch lists the nodes that could join these members.
func (s *Set) newSearch(members []shard.Member) search {
	r := s.ranked(members)
	return search{members: r.members, options: slices.Clone(r.options), since: s.host.Now}
}

// ranked returns a list that must not be changed.
func (s *Set) ranked(members []shard.Member) optionList {
	r := &s.cohort.ranking
	if !s.host.Layout.Homes[s.copy.ID].Plain() { // It may differ from its cohort.
		r = new(ranking)
	}
	if r.layout != s.host.Layout {
		*r = ranking{layout: s.host.Layout}
	}
	for _, list := range r.lists {
		if slices.Equal(list.members, members) {
			return list
		}
	}
	list := optionList{slices.Clone(members), s.rank(members)}
	r.lists = append(r.lists[max(0, len(r.lists)+1-keptLists):], list)
	return list
}

// rank keeps the last place for a second region.
func (s *Set) rank(members []shard.Member) (options []*peer.Peer) {
	id, layout, nodes := s.copy.ID, s.host.Layout, shard.Nodes(members)
	farOnly := len(members) >= shard.FullSet || len(members) >= shard.MinSet && s.lacksRegion(nodes)
	for _, node := range layout.Recruits(id, nodes) {
		if !farOnly || !layout.InOneRegion(append(nodes, node)) {
			options = append(options, s.host.Peers.Get(node))
		}
	}
	return options
}

// renewSearch follows a change of the layout. Unless that brings a new option, the
// search keeps what it has found.
func (p *primary) renewSearch() {
	old := p.search
	if old.members == nil {
		return
	}
	p.search = p.newSearch(old.members)
	if !slices.ContainsFunc(p.search.options, func(option *peer.Peer) bool { return !slices.Contains(old.options, option) }) {
		old.options = p.search.options
		p.search = old
	}
}

// inReach returns the options that the search has got to.
func (s *search) inReach(now shard.Instant) []*peer.Peer {
	if now.Sub(s.since) < choiceWait {
		return s.options[:min(len(s.options), firstOptions)]
	}
	return s.options
}

// watch keeps pinging the options in reach, best first, until a few will do. Pinging
// all the others as well would cost a large group's primary more than its writes do.
func (s *search) watch(n *Node, willDo func(*peer.Peer) bool) {
	found := 0
	for _, option := range s.inReach(n.host.Now) {
		n.seek(option)
		if willDo(option) {
			if found++; found == firstOptions {
				return
			}
		}
	}
}

// putLast lets every other option have a turn before this one has another.
func (s *search) putLast(option *peer.Peer) {
	if i := slices.Index(s.options, option); i >= 0 {
		s.options = append(slices.Delete(s.options, i, i+1), option)
	}
}

func unreachable(option *peer.Peer) bool { return option.Lost(choiceWait) || option.Leaving() }

// besideMember reports that an option is on the host of a member, which can only be one that it would replace.
// It most likely shares that member's fault, so nobody waits for its answer.
func (s *Set) besideMember(option *peer.Peer) bool {
	return s.sharesHost(option.ID, s.copy.Config().Members)
}

// ruleOut notes that a joiner cannot be the third disk now.
func (p *primary) ruleOut(o *other) {
	p.search.ruleOut(o)
	p.reviewSearch()
}

func (s *search) ruleOut(o *other) {
	if !slices.Contains(s.ruledOut, o.peer) {
		s.ruledOut = append(s.ruledOut, o.peer)
	}
	if o.owesFor(choiceWait) && !slices.Contains(s.unsynced, o.peer) {
		s.unsynced = append(s.unsynced, o.peer)
	}
}

// overdue reports that a follower which still lags has had as long as a silent member gets. Where writes
// wait for it, a successor counts from the same moment, since its own turn would end as soon.
func (p *primary) overdue() bool {
	since := p.search.since
	if p.needsThird && p.hosts < shard.FullSet {
		since = min(since, p.turn.wholeAt)
	}
	return p.host.Now.Sub(since) > shardPatience
}

// reviewSearch lets the search fail once no option is left.
func (p *primary) reviewSearch() {
	s := &p.search
	if s.conceded == forWrites || s.members == nil {
		return
	}
	hopeful := slices.ContainsFunc(s.options, func(option *peer.Peer) bool {
		o := p.find(option.Member())
		return !unreachable(option) && !slices.Contains(s.ruledOut, option) && (o == nil || o.fault == sound)
	})
	// An option that answers again during the wait has its chance.
	if s.failed = !hopeful; s.failed {
		p.reviewConcession()
	}
}
