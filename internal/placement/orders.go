package placement

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A new cluster's policy.
const (
	DefaultMoves        = 4
	DefaultRate         = 8 << 20
	MostSlackRate       = 64 << 20 // Half of a gigabit link, whose queue a node cannot see.
	MinRate             = 1 << 20
	DefaultReplaceAfter = 10 * time.Minute
	// MinReplaceAfter outlasts a restart, and the time that it takes to notice one.
	MinReplaceAfter = 5 * time.Second
)

// Orders is what the planner works toward. It is part of the layout, so it outlasts
// the planner and the control store, and any node can show it.
type Orders struct {
	Policy Policy                 `json:"policy,omitzero"`
	States map[shard.NodeID]State `json:"states,omitempty"`
	// Transfers gives the next group of each node that is about to change its own.
	Transfers map[shard.NodeID]GroupID `json:"transfers,omitempty"`
	// Newcomers are building their first copies in a group, at the pace of a move.
	Newcomers map[shard.NodeID]bool `json:"newcomers,omitempty"`
	// Full has the nodes whose disks are nearly full, or too full for what the planner would give them.
	Full map[shard.NodeID]bool `json:"full,omitempty"`
	// RegionFollowers is empty unless an operator has given regions their own numbers. It is never changed in place.
	RegionFollowers RegionFollowers `json:"region_followers,omitempty"`
	// ContendedHosts has the hosts that roles and reads should avoid. See Layout.Contended. It is never changed in place.
	ContendedHosts map[string]bool `json:"contended_hosts,omitempty"`
	// Excused has the nodes that have long been silent, and so are no witnesses of new configs.
	Excused map[shard.NodeID]bool `json:"excused,omitempty"`
	// RegionHomes gives runs of slots a region for their primaries.
	RegionHomes shard.Homes `json:"region_homes,omitempty"`
	// ProposedHomes have their names and slots, but give no tags yet.
	ProposedHomes shard.Homes `json:"proposed_homes,omitempty"`
	// Retagged counts the restores that have replaced homes of the empty cluster. Nothing else may change a tag.
	Retagged int `json:"retagged,omitempty"`
	// HomeWeights has the weights by which the groups were last shared out among those homes. A home
	// without one weighs as much as it has shards. It is never changed in place.
	HomeWeights map[shard.Region]float64 `json:"home_weights,omitempty"`
	// Splitting says that an operator has ordered groups of three, and that they have yet to come to rest.
	Splitting bool `json:"splitting,omitempty"`
	// Basis is the version that an unfinished rebuild of the control store began from. See Layout.Recency.
	Basis shard.LayoutVersion `json:"basis,omitempty"`
	// A new field of a Layout must stay zero until its level, since older programs drop it.
	shard.Levels
}

func (o Orders) equal(other Orders) bool {
	return o.Policy == other.Policy && maps.Equal(o.States, other.States) && maps.Equal(o.Transfers, other.Transfers) &&
		maps.Equal(o.Newcomers, other.Newcomers) && maps.Equal(o.Full, other.Full) && o.Basis == other.Basis && o.Levels == other.Levels &&
		slices.Equal(o.RegionHomes, other.RegionHomes) && slices.Equal(o.ProposedHomes, other.ProposedHomes) &&
		maps.Equal(o.Excused, other.Excused) &&
		o.Retagged == other.Retagged && o.Splitting == other.Splitting && maps.Equal(o.HomeWeights, other.HomeWeights) &&
		maps.Equal(o.ContendedHosts, other.ContendedHosts) && maps.Equal(o.RegionFollowers, other.RegionFollowers)
}

// Policy is what an operator may change while the cluster runs.
type Policy struct {
	Followers    int           `json:"followers"`
	SyncSets     int           `json:"sync_sets"`
	Moves        int           `json:"moves"`                // The shards that one group gives or takes at a time.
	Rate         int64         `json:"rate_bytes,omitempty"` // See Pace.
	ReplaceAfter time.Duration `json:"replace_after_ns"`
	Paused       bool          `json:"paused,omitempty"` // No new copy is started.
	// OneRegion lets a sync set commit within one region while it finds no member in another. It gains
	// writes and reads during the loss of every other region, and no speed. It is off because the writes of
	// that time are lost if this region goes too. Turn it on for such an outage, or in a cluster of two regions
	// that must outlast one with no operator. See journal/enough-disks.md.
	OneRegion bool `json:"one_region,omitempty"`
	// SnapshotRestores, as NoRestores, lets one member's disk recover a shard after a loss of power, whichever nodes stay
	// away. It gains no speed. It is off because a snapshot that is then restored in place can lose confirmed writes unseen. Turn it
	// on where no such restore can happen, as on local disks. It needs shard.Level5. See journal/what-a-recovery-waits-for.md.
	SnapshotRestores Restores `json:"snapshot_restores,omitempty"`
}

// Policy returns the policy that a cluster of this shape starts with.
func (s Spec) Policy() Policy {
	return Policy{Followers: s.Followers, SyncSets: s.WithDefaults().SyncSets, Moves: DefaultMoves, ReplaceAfter: DefaultReplaceAfter}
}

// Pace returns the bytes a second at which a node builds the copies that the planner gives it.
// Unless Rate is set, nodes that have slack go faster, up to MostSlackRate.
func (p Policy) Pace() int64 { return cmp.Or(p.Rate, DefaultRate) }

func (p Policy) groupSize() int { return shard.FullSet + p.Followers }

// State is why a node should have no role. A node in service has none.
type State string

// The states.
const (
	Dead     State = "dead" // Silent for longer than Policy.ReplaceAfter. It ends with an answer.
	Drained  State = "drained"
	Removing State = "removing"
	Removed  State = "removed" // No longer among the layout's nodes, and not admitted again.
)

// OutOfService starts the reason that a drained node gives for not being ready.
const OutOfService = "it is out of service: "

// Unwanted reports that a node should give up any seat that it has in a shard.
func (l *Layout) Unwanted(id shard.ID, node shard.NodeID) bool {
	return l.outgoing(node) || !slices.Contains(l.Holders(id), node)
}

// outgoing reports that a node is to leave its group.
func (l *Layout) outgoing(node shard.NodeID) bool {
	_, transferred := l.Transfers[node]
	return transferred || l.States[node] != ""
}

// Edit returns the next version of a layout, or the layout itself if change leaves
// it as it was. change may replace the lists in a Group or Home, but not alter them.
func (l *Layout) Edit(change func(*Layout) error) (*Layout, error) {
	next := l.clone()
	if err := change(next); err != nil || Diff(l, next).empty() {
		return l, err
	}
	next.Version = l.Version + 1
	return next, nil
}

func (l *Layout) clone() *Layout {
	next := *l
	next.Nodes, next.Groups, next.Homes = slices.Clone(l.Nodes), slices.Clone(l.Groups), slices.Clone(l.Homes)
	next.States, next.Transfers, next.Newcomers, next.Full = writable(l.States), writable(l.Transfers), writable(l.Newcomers), writable(l.Full)
	next.Excused = writable(l.Excused)
	return &next
}

// writable copies a map that may be nil.
func writable[V State | GroupID | bool](m map[shard.NodeID]V) map[shard.NodeID]V {
	next := make(map[shard.NodeID]V, len(m))
	maps.Copy(next, m)
	return next
}

// inService returns the nodes that have no state.
func (l *Layout) inService() []Node {
	return slices.DeleteFunc(slices.Clone(l.Nodes), func(n Node) bool { return l.States[n.ID] != "" })
}

// Retire gives nodes the state Drained or Removing, within Edit. It refuses to
// leave too few hosts for a sync set, or to take a shard's second region unasked.
func (l *Layout) Retire(state State, nodes ...shard.NodeID) error {
	spread := l.spreadGroups()
	if err := l.retire(state, nodes); err != nil {
		return err
	}
	return l.checkSpread(spread)
}

// RemoveRegions is Retire for an operator who has named whole regions for removal. If only one
// region is left, that order is the word that the shards need no second.
func (l *Layout) RemoveRegions(nodes ...shard.NodeID) error {
	spread := l.spreadGroups()
	if err := l.retire(Removing, nodes); err != nil {
		return err
	}
	if sameRegion(slices.DeleteFunc(slices.Clone(l.Nodes), func(n Node) bool { return l.States[n.ID] == Removing })) {
		return nil
	}
	return l.checkSpread(spread)
}

func (l *Layout) retire(state State, nodes []shard.NodeID) error {
	for _, node := range nodes {
		if err := l.checkKnown(node); err != nil {
			return err
		}
		if now := l.States[node]; now != Removed && now != Removing {
			l.States[node] = state
		}
		delete(l.Transfers, node)
	}
	if hosts := countHosts(l.inService()); hosts < shard.FullSet {
		return fmt.Errorf("that would leave nodes on %d hosts, and a sync set needs %d; name fewer nodes, or add one first", hosts, shard.FullSet)
	}
	l.releaseDisks(nodes)
	return nil
}

// checkKnown refuses a name that the cluster has never had.
func (l *Layout) checkKnown(node shard.NodeID) error {
	if _, known := l.Node(node); !known && l.States[node] != Removed {
		return fmt.Errorf("the cluster has no node %q", node)
	}
	return nil
}

// Restore undoes Retire, within Edit.
func (l *Layout) Restore(nodes ...shard.NodeID) error {
	for _, node := range nodes {
		if err := l.checkKnown(node); err != nil {
			return err
		}
		if l.States[node] != Dead {
			delete(l.States, node)
		}
	}
	return nil
}

// SetPolicy changes the policy, within Edit. More followers may need fewer groups.
func (l *Layout) SetPolicy(p Policy) error {
	nodes := len(l.inService())
	switch {
	case p.Followers != l.Policy.Followers && (p.Followers < 0 || p.Followers > nodes-shard.FullSet):
		return fmt.Errorf("with %d nodes in service a shard can have 0 to %d followers, not %d", nodes, nodes-shard.FullSet, p.Followers)
	case p.Moves < 1:
		return errors.New("a group must be allowed at least 1 move at a time; pause to allow none")
	case p.Pace() < MinRate:
		return fmt.Errorf("the rate must be at least %d MiB a second", MinRate>>20)
	case p.ReplaceAfter < MinReplaceAfter:
		return fmt.Errorf("a node must be silent for at least %v before it is replaced, not %v", MinReplaceAfter, p.ReplaceAfter)
	}
	if p.Followers == 0 && l.Policy.Followers > 0 {
		l.Split()
	}
	if p.Followers != l.Policy.Followers {
		l.RegionFollowers = nil
	}
	more := p.Followers > l.Policy.Followers
	if l.Policy = p; more {
		l.Splitting = false
		newRoster(l, nil).closeDownTo(nodes / p.groupSize())
	}
	return nil
}
