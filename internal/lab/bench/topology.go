package bench

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const sessionsPerReader = 8

// session is one user of a client.
type session struct {
	carried *route.Session // The client's own, which is under test.
	// checked is the checker's record of what this user was told, by the shard's place in
	// its group. A session stays in one group, whose shards then share a few cache lines.
	checked []mark
	wide    bool // It reads every group, so checked is by shard.
}

// busy is a client that carries the requests of many sessions.
type busy struct {
	client
	router *route.Router
}

func newBusy(layout *placement.Layout, lane int, opts route.Options) *busy {
	router := route.New(layout, opts)
	submit := func(req *wire.Request, plan route.Plan, to route.Receiver) { router.Submit(req, plan, to) }
	return &busy{client: client{lane: lane, region: opts.Region, submit: submit}, router: router}
}

// reader is a client that is pinned to one node, and runs in that node's region.
type reader struct {
	*busy
	node     placement.Node
	sessions [sessionsPerReader]atomic.Pointer[session]
}

func newReader(layout *placement.Layout, node placement.Node, index int, credentials *auth.Credentials) *reader {
	r := &reader{node: node, busy: newBusy(layout, index, route.Options{Region: node.Region, Prefer: node.ID, Credentials: credentials})}
	held := len(layout.ShardsOf(node.ID))
	for i := range r.sessions {
		r.sessions[i].Store(&session{
			carried: route.NewSession(layout.Cluster, layout.Shards()),
			checked: make([]mark, held),
		})
	}
	return r
}

func (r *reader) session(rng *rand.Rand) *session {
	return r.sessions[rng.IntN(sessionsPerReader)].Load()
}

// shardView says where one shard's requests start from.
type shardView struct {
	group   placement.GroupID // At the start.
	primary shard.NodeID
	region  shard.Region // The primary's.
	writer  *busy        // A client in the primary's region, unless the whole load is in another.
	// syncTrip is from the primary to the farthest secondary, and back.
	syncTrip time.Duration
	// followers are those whose lag is sampled, so no newcomer, which no client reads.
	// Only a writer in the primary's region has any.
	followers []shard.NodeID
	readers   []*reader // At the followers, or at the members if there are none.
	near      []*reader // The readers in the primary's region, if it has any.
}

// topology is the cluster as last surveyed, by shard. It is never changed in place.
// The shards outside the load's scope have empty views.
type topology []shardView

func (l *Load) newTopology(s *survey.Survey, absent []shard.NodeID) topology {
	views := make(topology, l.layout.Shards())
	sets, seated := make([][]shard.NodeID, len(views)), map[shard.NodeID]bool{}
	for _, id := range l.shards {
		set := l.current.Load().Homes[id].Members
		for _, asked := range []*survey.Survey{l.others, s} {
			if config := asked.Config(id); config.Epoch != 0 {
				set = shard.Nodes(config.Members)
			}
		}
		sets[id] = set
		for _, node := range set {
			seated[node] = true
		}
	}
	for _, id := range l.shards {
		views[id] = l.newView(id, sets[id], absent, seated)
	}
	return views
}

func (l *Load) newView(id shard.ID, set, absent []shard.NodeID, seated map[shard.NodeID]bool) shardView {
	now := l.current.Load()
	v := shardView{group: l.layout.Homes[id].Group, primary: set[0], region: now.RegionOf(set[0])}
	idle := func(node shard.NodeID) bool { return slices.Contains(set, node) || slices.Contains(absent, node) }
	for _, node := range set {
		v.syncTrip = max(v.syncTrip, now.Distances.Between(v.region, now.RegionOf(node)))
	}
	if v.writer = l.writers[v.region]; v.writer != nil {
		v.followers = slices.DeleteFunc(slices.Clone(now.Holders(id)), func(n shard.NodeID) bool { return idle(n) || now.Newcomers[n] })
	} else {
		v.writer = l.writers[l.nodes[0].Region]
	}
	var spare []*reader
	for _, node := range l.layout.Holders(id) {
		if r := l.readers[node]; r != nil && !idle(node) {
			v.readers = append(v.readers, r)
		} else if r != nil {
			spare = append(spare, r)
		}
	}
	// Clients spare the members of every sync set, and not only this shard's.
	if free := slices.DeleteFunc(slices.Clone(v.readers), func(r *reader) bool { return seated[r.node.ID] }); len(free) > 0 {
		v.readers = free
	} else if len(v.readers) == 0 && (l.opts.Pooled == 0 || l.unpinned == nil) { // A pooled part may have been dealt only members.
		v.readers = spare
	}
	if len(v.readers) == 0 {
		v.readers = []*reader{l.unpinned}
	}
	if now.Homes[id].Group != v.group {
		// A moved shard keeps one of its clients, which finds a follower in the new group.
		v.readers = v.readers[int(id)%len(v.readers):][:1]
	}
	if v.near = inRegion(v.readers, v.region); len(v.near) == 0 {
		v.near = v.readers
	}
	return v
}

func inRegion(readers []*reader, region shard.Region) (near []*reader) {
	for _, r := range readers {
		if r.node.Region == region {
			near = append(near, r)
		}
	}
	return near
}

// moveSessions swaps two sessions between followers in one region.
func (v *shardView) moveSessions(rng *rand.Rand) {
	readers := v.readers
	from := pick(rng, readers)
	to := pick(rng, inRegion(readers, from.node.Region))
	a, b := &from.sessions[rng.IntN(sessionsPerReader)], &to.sessions[rng.IntN(sessionsPerReader)]
	a.Store(b.Swap(a.Load()))
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }
