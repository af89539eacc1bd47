package placement

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Node is where a node runs and listens.
type Node struct {
	ID     shard.NodeID `json:"id"`
	Region shard.Region `json:"region"`
	Zone   shard.Zone   `json:"zone,omitempty"`
	Host   string       `json:"host"`
	Addr   string       `json:"addr"`
	RESP   string       `json:"resp"`
	HTTP   string       `json:"http"`
}

// Group is a set of nodes that all hold the same shards.
type Group struct {
	// Nodes is in rank order. Within a region, a follower's parents all come
	// before it (T3), and the first is the region's head. The nodes meant for
	// sync sets come last, so that they are leaves when they follow.
	Nodes []shard.NodeID `json:"nodes"`
	// Closing makes the group give its shards away, and then its nodes. It keeps
	// its index, which a later group may take.
	Closing bool `json:"closing,omitempty"`
	// Leads names the regional homes whose shards belong in this group, in order.
	Leads []shard.Region `json:"leads,omitempty"`
}

// GroupID is an index into Layout.Groups.
type GroupID int

// NoGroup is the group of a node that is in none.
const NoGroup GroupID = -1

// Stage is how far a shard's move has come.
type Stage string

// The stages, in order.
const (
	Copying   Stage = "copying"   // The other group is the target, and builds its copies.
	Switching Stage = "switching" // The other group is the source, and gives up its seats.
)

// Move is a shard's passage between two groups. Both hold it meanwhile.
type Move struct {
	Stage Stage   `json:"stage"` // Empty if the shard is not moving.
	Other GroupID `json:"other"` // The group that is not the shard's home.
}

// Home is where one shard lives.
type Home struct {
	Group   GroupID        `json:"group"`
	Members []shard.NodeID `json:"members"` // The planned sync set, primary first.
	// Region is where the primary belongs, while the group cannot seat it there.
	Region shard.Region `json:"region,omitempty"`
	Move   Move         `json:"move,omitzero"`
	// Ordered says that a regional home has changed the members, and that the sync set has yet to follow.
	// Nothing has failed, so it need not wait for calm.
	Ordered bool `json:"ordered,omitempty"`
	// Unfilled has the keepers that have yet to serve the shard, although they are not Arriving or have a planned seat:
	// hurried newcomers, the nodes of a united group, and those that missed a move.
	Unfilled []shard.NodeID `json:"unfilled,omitempty"`
	Held     Held           `json:"held,omitzero"`
}

// Layout is the planner's statement of where everything should be. It is never
// changed in place.
type Layout struct {
	Cluster   shard.ClusterID     `json:"cluster"`
	Version   shard.LayoutVersion `json:"version"`
	Fanout    int                 `json:"fanout"`
	LocalSync bool                `json:"local_sync"` // Keep a sync set in one region.
	Distances Distances           `json:"distances"`
	Nodes     []Node              `json:"nodes"` // Sorted by ID, as strings.
	Groups    []Group             `json:"groups"`
	Homes     []Home              `json:"homes"` // Indexed by shard.
	// Displaced is an earlier cluster on whose emptied nodes this one was founded. While it is set, no node serves.
	Displaced shard.ClusterID `json:"displaced,omitempty"`
	Orders
}

// Shards returns the number of shards.
func (l *Layout) Shards() int { return len(l.Homes) }

// Recency says how much a layout knows of where the shards are. A rebuild raises the version of
// whichever layout it found, which counts only once every shard has been rebuilt under it.
func (l *Layout) Recency() shard.LayoutVersion { return cmp.Or(l.Basis, l.Version) }

// Outranks reports that a rebuild must prefer l to another layout of its cluster.
func (l *Layout) Outranks(other *Layout) bool {
	return cmp.Or(cmp.Compare(l.Recency(), other.Recency()), cmp.Compare(l.Version, other.Version)) > 0
}

// Node looks a node up by name.
func (l *Layout) Node(id shard.NodeID) (Node, bool) {
	i := sort.Search(len(l.Nodes), func(i int) bool { return l.Nodes[i].ID >= id }) // By index, so that no node is copied.
	if i == len(l.Nodes) || l.Nodes[i].ID != id {
		return Node{}, false
	}
	return l.Nodes[i], true
}

// Elsewhere reports that the layout has a node's name at another address.
func (l *Layout) Elsewhere(n Node) bool {
	listed, known := l.Node(n.ID)
	return known && listed.Addr != n.Addr
}

// RegionOf returns a node's region, or "" for an unknown node.
func (l *Layout) RegionOf(id shard.NodeID) shard.Region {
	n, _ := l.Node(id)
	return n.Region
}

// Holders returns the nodes of a shard's home, in rank order. Clients read from them.
func (l *Layout) Holders(id shard.ID) []shard.NodeID { return l.Groups[l.Homes[id].Group].Nodes }

// Guests returns the nodes that also hold a shard while it moves, in rank order.
func (l *Layout) Guests(id shard.ID) []shard.NodeID {
	if move := l.Homes[id].Move; move.Stage != "" {
		return l.Groups[move.Other].Nodes
	}
	return nil
}

// Arriving reports that a node is building a copy that nobody reads yet: of a shard
// that moves to it, or as a newcomer.
func (l *Layout) Arriving(id shard.ID, node shard.NodeID) bool {
	return l.Newcomers[node] || l.Homes[id].Move.Stage == Copying && slices.Contains(l.Guests(id), node)
}

// Filling reports that a holder has yet to get its first copy, whether or not it is paced.
func (l *Layout) Filling(id shard.ID, node shard.NodeID) bool {
	return l.Newcomers[node] || slices.Contains(l.Homes[id].Unfilled, node)
}

// Keepers returns a shard's holders, and then its guests.
func (l *Layout) Keepers(id shard.ID) []shard.NodeID {
	return append(slices.Clip(l.Holders(id)), l.Guests(id)...)
}

// involves reports whether a group holds the shard, as its home or as guests.
func (h Home) involves(group GroupID) bool {
	return h.Group == group || h.Move.Stage != "" && h.Move.Other == group
}

// GroupOf returns a node's group, or NoGroup. No node is in two.
func (l *Layout) GroupOf(node shard.NodeID) GroupID {
	return GroupID(slices.IndexFunc(l.Groups, func(g Group) bool { return slices.Contains(g.Nodes, node) }))
}

// EachGroup yields the groups, in order.
func (l *Layout) EachGroup(yield func(GroupID, Group) bool) {
	for i, g := range l.Groups {
		if !yield(GroupID(i), g) {
			return
		}
	}
}

// ShardsOf returns the shards that a node keeps, in order.
func (l *Layout) ShardsOf(node shard.NodeID) []shard.ID {
	return l.shardsIn(l.GroupOf(node))
}

func (l *Layout) shardsIn(group GroupID) (ids []shard.ID) {
	for id, home := range l.Homes {
		if home.involves(group) {
			ids = append(ids, shard.ID(id))
		}
	}
	return ids
}

// Distances gives the usual round trips between regions. It may be empty.
type Distances struct {
	Regions []shard.Region `json:"regions"`
	RTT     [][]float64    `json:"rtt_ms"`
}

// Between returns the usual round trip between two regions.
func (d Distances) Between(a, b shard.Region) time.Duration {
	if a == b {
		return 0
	}
	i, j := slices.Index(d.Regions, a), slices.Index(d.Regions, b)
	if i < 0 || j < 0 {
		return unknownDistance
	}
	return time.Duration(d.RTT[i][j] * float64(time.Millisecond))
}
