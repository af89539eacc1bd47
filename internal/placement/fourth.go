package placement

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A shard that needs three disks and has three hosts stops whenever one of them does. So the planner
// leaves such shards their fourth host, as it does their second region, and rather has fewer groups.

// wideGroups says of each group whether the planner must keep it on four hosts.
func (l *Layout) wideGroups() []bool {
	wide := make([]bool, len(l.Groups))
	for id, home := range l.Homes {
		wide[home.Group] = wide[home.Group] || l.wantsFourHosts(shard.ID(id))
	}
	return wide
}

func (l *Layout) wantsFourHosts(id shard.ID) bool {
	return !l.Splitting && l.keepsThreeDisks(id)
}

// offersFourHosts reports that a group will be on four hosts or more.
func (l *Layout) offersFourHosts(group GroupID) bool {
	return l.onFourHosts(l.future(group), l.unretired)
}

// lastFourth reports that without a node which no operator has retired, one of these shards would
// lose a host and have copies on under four. The dead may come back with theirs.
func (l *Layout) lastFourth(node shard.NodeID, group GroupID, ids []shard.ID) bool {
	if !l.unretired(node) || l.Splitting && l.States[node] != Dead {
		return false
	}
	return slices.ContainsFunc(ids, func(id shard.ID) bool {
		stays := func(n shard.NodeID) bool { return !l.outgoing(n) && l.HasCopy(id, n) }
		return l.Homes[id].Group == group && l.keepsThreeDisks(id) && l.HasCopy(id, node) && !l.onFourHosts(l.Holders(id), stays) &&
			!slices.ContainsFunc(l.Holders(id), func(n shard.NodeID) bool { return stays(n) && l.SameHost(n, node) })
	})
}

// thin reports that the crew lacks the fourth host that its shards should have.
func (c *crew) thin() bool { return c.wide && len(c.hosts) <= shard.FullSet }

// thickenedBy reports that the crew is thin, and that n is on another host.
func (c *crew) thickenedBy(n Node) bool { return c.thin() && c.hosts[n.Host] == 0 }

// markWide makes every team seek four hosts if the shards of one need them, or are about to. It could take none of those otherwise.
func (r *roster) markWide() {
	wide := !r.Splitting && (slices.ContainsFunc(r.teams, func(t *team) bool { return !t.empty && len(t.hosts) > shard.FullSet }) ||
		slices.Contains(r.wideGroups(), true))
	for _, t := range r.teams {
		t.wide, t.live.wide = wide, wide
	}
}

// needlesslyThin reports that a team is thin even with its dead, and that another could take its shards.
func (r *roster) needlesslyThin(t *team) bool {
	room := &space{Layout: r.Layout, facts: r.facts}
	return t.thin() && !r.offersFourHosts(t.group) && slices.ContainsFunc(r.open(), func(other *team) bool {
		return !other.live.thin() && !other.live.lame() && (other.afar || !t.afar || t.empty) && room.hasRoom(other.group, room.groupBytes(t.group))
	})
}

// unseasoned lets weights move a shard only to a group that has fewer.
type unseasoned struct{ Facts }

func (u unseasoned) Weights() ([]float64, bool) {
	weights, _ := u.Facts.Weights()
	return weights, false
}

// closeThin closes a group on three hosts which for that reason cannot get its share of the shards, or those of its
// homes. Its nodes are of more use in the others. That copies much, so it waits until the groups are otherwise at rest.
func (r *roster) closeThin() {
	if len(r.Transfers) > 0 || !slices.ContainsFunc(r.open(), r.needlesslyThin) || len(r.Unsettled()) > 0 {
		return
	}
	guarded, free := r.clone(), r.clone()
	if guarded.startMoves(r.facts); len(guarded.Unsettled()) > 0 {
		return
	}
	free.Splitting = true
	free.startMoves(unseasoned{r.facts})
	for _, home := range free.Homes {
		if t := r.teams[home.Move.Other]; home.Move.Stage == Copying && r.needlesslyThin(t) {
			r.close(t)
			return
		}
	}
}

// Split is an operator's order, within Edit, to form groups of three although their shards then need only two disks.
func (l *Layout) Split() { l.Splitting = true }

// reviewSplit ends that order once a round has changed nothing, and nothing has kept it from doing so.
func (l *Layout) reviewSplit(old *Layout, facts Facts) {
	if weights, _ := facts.Weights(); !l.Splitting || weights == nil || len(l.Full)+len(l.Unsettled()) > 0 || !Diff(old, l).empty() ||
		slices.ContainsFunc(l.inService(), func(n Node) bool { return !facts.Answered(n.ID) }) {
		return
	}
	for id := range shard.ID(l.Shards()) {
		if facts.SyncSet(id) == nil {
			return
		}
	}
	l.Splitting = false
}
