package rescue

import (
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
)

// seats returns every seat that the shard's copies remember.
func (e evidence) seats() (all []shard.Seat) {
	for _, c := range e.copies {
		if c.Past != nil {
			all = append(all, c.Past.Seats.Last...)
		}
	}
	return all
}

// left reports a folder that its node has left: a config has listed a run from another
// folder since this copy was last complete.
func (e evidence) left(c Copy) bool {
	return c.Past != nil && slices.ContainsFunc(e.past, func(s shard.Seat) bool {
		return s.Node == c.Member.Node && s.Epoch > c.Past.Seats.Proven && s.Boot != shard.NoBoot && !slices.Contains(e.Status[s.Node].Store.Boots, s.Boot)
	})
}

// lastEpoch returns that of the last config that any copy remembers.
func (e evidence) lastEpoch() (last shard.Epoch) {
	for _, s := range e.past {
		last = max(last, s.Epoch)
	}
	return last
}

func (e evidence) wasLastListed(node shard.NodeID) bool {
	last := e.lastEpoch()
	return slices.ContainsFunc(e.past, func(s shard.Seat) bool { return s.Node == node && s.Epoch == last })
}

// latestEpoch returns that of the last config of which any copy shows a trace.
func (e evidence) latestEpoch() shard.Epoch {
	latest := e.lastEpoch()
	for _, c := range e.copies {
		if latest = max(latest, c.Config.Epoch, c.Last.Epoch); c.Past != nil {
			latest = max(latest, c.Past.Intent.Epoch)
		}
	}
	return latest
}

// latestMembers returns the runs that that config listed, or nothing if nobody remembers them.
// A member of an earlier one may never have heard of its eviction, so it speaks for nobody.
func (e evidence) latestMembers() (members []shard.Member) {
	latest, seats := e.latestEpoch(), slices.Clone(e.past)
	for _, c := range e.copies {
		seats = append(seats, shard.Seats{}.With(c.Config).Last...)
	}
	for _, s := range seats {
		if s.Epoch == latest && s.Boot != shard.NoBoot && !slices.Contains(members, s.Member) {
			members = append(members, s.Member)
		}
	}
	return members
}

func (e evidence) ranOn(m shard.Member) bool {
	return e.Status[m.Node] != nil && e.Status[m.Node].Boot == m.Boot
}

// memberRanOn reports that some member has not restarted. Otherwise an accepted loss may have promoted
// new nodes while all of these were stopped, which leaves no trace on their disks.
func (e evidence) memberRanOn() bool { return slices.ContainsFunc(e.latestMembers(), e.ranOn) }

// remembersAll reports that a member's disk cannot have gone back.
func (e evidence) remembersAll(m shard.Member) bool {
	c := e.Copy(m.Node, e.id)
	return e.ranOn(m) || c != nil && c.Past != nil && c.Past.Unbroken == m.Boot
}

// forgetful returns the members whose disks may have.
func (e evidence) forgetful() []shard.Member {
	return slices.DeleteFunc(e.latestMembers(), e.remembersAll)
}

// unheard returns the silent nodes that may be members, if only they could show that the others' disks have gone back (S9).
// A member that has run on excuses them, unless those that may have forgotten are enough to have evicted it (S10).
func (e evidence) unheard() []shard.NodeID {
	members := e.latestMembers()
	if e.memberRanOn() && 2*len(e.forgetful()) <= len(members) {
		return nil
	}
	candidates := shard.Nodes(members)
	if len(members) == 0 && e.latestEpoch() > e.lastEpoch() {
		candidates = slices.Clone(e.silent)
	}
	// A node that is still opening its folder answers, but shows no copy.
	heard := func(node shard.NodeID) bool { return e.Status[node] != nil && !slices.Contains(e.silent, node) }
	return slices.DeleteFunc(candidates, heard)
}

// unheardFollowers returns those of the blind nodes that show no copy, if rebooted ones may have forgotten a swap, and no other need know of it.
func (e evidence) unheardFollowers(blind []shard.NodeID) []shard.NodeID {
	members := e.latestMembers()
	// A member's proof shows that its disk has not gone back, and not that it still has its seat.
	count := syncset.Blind{Unheard: len(blind)}
	rebooted := false
	for _, m := range members {
		forgetful, unheard := !e.remembersAll(m), slices.Contains(blind, m.Node)
		if rebooted = rebooted || forgetful && !unheard; forgetful || unheard {
			count.Members++
		}
	}
	mayHideASwap := func(witnesses []shard.NodeID) bool {
		count, rebooted := count, rebooted
		for _, node := range witnesses {
			switch c := e.Copy(node, e.id); {
			case slices.Contains(shard.Nodes(members), node):
			case slices.Contains(blind, node):
				count.Followers++
			case c != nil && c.Past != nil && c.Past.Broken:
				count.Followers, rebooted = count.Followers+1, true
			}
		}
		return (rebooted || 2*len(e.forgetful()) > len(members)) && count.MayHideASwap(len(members), witnesses)
	}
	stored := e.storedWitnesses()
	if !mayHideASwap(e.basis().Holders(e.id)) && (stored == nil || !mayHideASwap(stored)) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(blind), func(node shard.NodeID) bool { return e.Copy(node, e.id) != nil })
}

// unlisted returns the question for an operator, if the shard may have had nodes that none of these knows.
func (e evidence) unlisted() error {
	if e.allKnown || e.memberRanOn() {
		return nil
	}
	known := slices.Clone(e.silent)
	for _, c := range e.copies {
		known = append(known, c.Member.Node)
	}
	slices.Sort(known)
	return fmt.Errorf("all its members had stopped, so they cannot show whether an earlier --accept-loss let other nodes go on. "+
		"If it has had no nodes but %s, add --no-other-nodes. Otherwise %w", names(known), errMayLose)
}

// freed reports, of a node without a copy, that it gave the shard up by rule S11. It has the folder
// from which it held its last remembered seat, and a log shows that a later config followed.
func (e evidence) freed(node shard.NodeID) bool {
	last, status := e.lastEpoch(), e.Status[node]
	return status != nil && status.Store.Intact && status.Store.Floor == e.floor &&
		slices.ContainsFunc(e.copies, func(c Copy) bool { return c.Last.Epoch > last }) &&
		slices.ContainsFunc(e.past, func(s shard.Seat) bool {
			return s.Node == node && s.Epoch == last && slices.Contains(status.Store.Boots, s.Boot)
		})
}

// lastSeated returns the last remembered config's members, and whoever an intent names for a later one (S10).
func (e evidence) lastSeated() (nodes []shard.NodeID) {
	last := e.lastEpoch()
	for _, s := range e.past {
		if s.Epoch == last {
			nodes = append(nodes, s.Node)
		}
	}
	for _, c := range e.copies {
		if c.Past != nil && last != 0 && c.Past.Intent.Epoch >= last {
			nodes = append(nodes, c.Past.Intent.Nodes...)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// strangers returns the holders that an intent has from a later layout than the rebuild's, which lacks them.
// Two of those may have witnessed a swap that no other node heard of.
func (e evidence) strangers() []shard.NodeID {
	var all shard.Intent
	for _, c := range e.copies {
		if c.Past != nil {
			all = all.With(shard.Intent{Roster: c.Past.Intent.Roster})
		}
	}
	if all.Roster.Layout <= e.Layout.Recency() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(all.Roster.Nodes), e.planned)
}

// settled reports that every node which may have been a member since the last remembered config
// answers with an intact disk, so the blind ones do not matter. Those are too few to have witnessed
// a swap alone (S10), and the others show no intent for a later epoch. An operator can name any two
// nodes, but only once the members have stopped, and one of them has not.
func (e evidence) settled(blind []shard.NodeID) bool {
	if e.latestEpoch() > e.lastEpoch() || slices.ContainsFunc(e.copies, func(c Copy) bool { return c.Past == nil }) {
		return false
	}
	shown := func(node shard.NodeID) bool { return e.Copy(node, e.id) != nil && !slices.Contains(blind, node) }
	return e.memberRanOn() && !e.couldWitness(blind) &&
		!slices.ContainsFunc(e.lastSeated(), func(node shard.NodeID) bool { return !shown(node) })
}

// storedWitnesses returns the witnesses of the latest config, or nil if no copy has read them.
func (e evidence) storedWitnesses() []shard.NodeID {
	latest := e.latestEpoch()
	for _, c := range e.copies {
		if c.Config.Epoch == latest && c.Past != nil && len(c.Past.Witnesses) > 0 {
			return c.Past.Witnesses
		}
	}
	return nil
}

// couldWitness reports that the blind nodes are enough to have witnessed a swap of the latest config (S10).
// Its witnesses may be far fewer than the holders, and a witness that the layout has dropped was not asked.
func (e evidence) couldWitness(blind []shard.NodeID) bool {
	witnesses := e.storedWitnesses()
	if witnesses == nil {
		return syncset.CouldWitness(blind, e.basis().Holders(e.id))
	}
	accountedFor := func(node shard.NodeID) bool {
		asked := e.planned(node) && slices.Contains(e.Keepers(e.id), node)
		return !slices.Contains(blind, node) && (asked || e.Layout.GivenUp(node))
	}
	return syncset.CouldWitness(slices.DeleteFunc(slices.Clone(witnesses), accountedFor), witnesses)
}
