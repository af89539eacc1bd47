package survey

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Progress is how far the cluster is from what the planner wants.
type Progress struct {
	Layout  shard.LayoutVersion              `json:"layout"`
	Policy  placement.Policy                 `json:"policy"`
	Groups  []GroupProgress                  `json:"groups"`
	Moves   []MoveProgress                   `json:"moves"`
	States  map[shard.NodeID]placement.State `json:"states"`
	Leaving []Departure                      `json:"leaving"`
	Idle    []shard.NodeID                   `json:"idle"`     // They answer, are in service, and are in no group yet.
	Filling []shard.NodeID                   `json:"filling"`  // They answer, and some of their copies do not serve.
	Astray  []shard.ID                       `json:"off_plan"` // Their members are not the planned ones.
	Full    []shard.NodeID                   `json:"full"`     // Their disks hold a step back.
	Silent  []shard.NodeID                   `json:"silent"`   // They do not answer, and no operator has retired them.
	Short   []shard.ID                       `json:"short"`    // They lack a member, which keeps a node from leaving their group.
	// Followers is what was ordered for each region, and Lacking how many more nodes that takes there.
	Followers placement.RegionFollowers `json:"region_followers,omitempty"`
	Lacking   map[shard.Region]int      `json:"lacking,omitempty"`
	// Layouts has the version of each node that answers. It is zero for one that is starting.
	Layouts map[shard.NodeID]shard.LayoutVersion `json:"-"`
	// Contended has the hosts that roles and reads avoid.
	Contended []string `json:"contended_hosts,omitempty"`
	// Held says that moves are due, and that the silent nodes keep them from starting.
	Held bool `json:"moves_held"`
	// Unserved counts the copies that those in Filling have yet to serve.
	Unserved int `json:"unserved"`
}

// GroupProgress is one group that has nodes.
type GroupProgress struct {
	Group   placement.GroupID `json:"group"`
	Nodes   int               `json:"nodes"`
	Shards  int               `json:"shards"`
	Closing bool              `json:"closing,omitempty"`
}

// MoveProgress is one shard on its way between groups.
type MoveProgress struct {
	Shard   shard.ID          `json:"shard"`
	From    placement.GroupID `json:"from"`
	To      placement.GroupID `json:"to"`
	Stage   placement.Stage   `json:"stage"`
	Waiting []shard.NodeID    `json:"waiting"` // New copies that do not serve, or old members.
}

// Departure is what a node still has to give up. One that is silent may have more.
type Departure struct {
	Node   shard.NodeID `json:"node"`
	Why    string       `json:"why"`
	Seats  int          `json:"seats"`
	Copies int          `json:"copies"`
}

// Progress needs a survey of all nodes.
func (s *Survey) Progress() Progress {
	l := s.Layout
	p := Progress{Layout: l.Version, Policy: l.Policy, States: l.States, Full: slices.Sorted(maps.Keys(l.Full))}
	p.Followers, p.Lacking, p.Contended = l.RegionFollowers, l.LackingFollowers(), slices.Sorted(maps.Keys(l.ContendedHosts))
	shards, seats := make([]int, len(l.Groups)), map[shard.NodeID]int{}
	for i, home := range l.Homes {
		id := shard.ID(i)
		members := shard.Nodes(s.Config(id).Members)
		for _, node := range members {
			seats[node]++
		}
		if shards[home.Group]++; home.Move.Stage != "" {
			p.Moves = append(p.Moves, s.moveProgress(id, members))
		} else if s.astray(id, members) {
			p.Astray = append(p.Astray, id)
		}
	}
	silent := func(node shard.NodeID) bool { return s.Status[node] == nil }
	p.Held = l.HoldsMoves(silent)
	groupOf := map[shard.NodeID]placement.GroupID{}
	for i, g := range l.EachGroup {
		if len(g.Nodes) > 0 {
			p.Groups = append(p.Groups, GroupProgress{Group: i, Nodes: len(g.Nodes), Shards: shards[i], Closing: g.Closing})
		}
		for _, node := range g.Nodes {
			groupOf[node] = i
		}
	}
	p.Layouts = map[shard.NodeID]shard.LayoutVersion{}
	for _, n := range l.Nodes {
		group, placed := groupOf[n.ID]
		d := Departure{Node: n.ID, Why: departureOf(l, n.ID), Seats: seats[n.ID]}
		if status := s.Status[n.ID]; status != nil {
			d.Copies, p.Layouts[n.ID] = len(status.Copies), status.Layout
		} else if placed {
			d.Copies = shards[group]
		}
		state := l.States[n.ID]
		if silent(n.ID) && (state == "" || state == placement.Dead) {
			p.Silent = append(p.Silent, n.ID)
		}
		switch {
		case d.Why != "" && (placed || d.Copies > 0 || state == placement.Removing):
			p.Leaving = append(p.Leaving, d)
		case state == "" && !placed && !silent(n.ID):
			p.Idle = append(p.Idle, n.ID)
		case placed && s.unserved(n.ID, shards[group]) > 0:
			p.Filling, p.Unserved = append(p.Filling, n.ID), p.Unserved+s.unserved(n.ID, shards[group])
		}
	}
	p.Short = s.short(p.Leaving)
	return p
}

// short returns the shards that lack a member, in the groups that some nodes are leaving.
func (s *Survey) short(leaving []Departure) (ids []shard.ID) {
	groups := map[placement.GroupID]bool{}
	for _, d := range leaving {
		groups[s.Layout.GroupOf(d.Node)] = true
	}
	for i, home := range s.Layout.Homes {
		if members := len(s.Config(shard.ID(i)).Members); groups[home.Group] && members > 0 && members < shard.FullSet {
			ids = append(ids, shard.ID(i))
		}
	}
	return ids
}

func (s *Survey) astray(id shard.ID, members []shard.NodeID) bool {
	if len(members) != shard.FullSet || len(s.Layout.Homes[id].Members) == 0 {
		return false
	}
	steps, urgent := s.Layout.Steps(id, members)
	return len(steps) > 0 && !urgent
}

// unserved returns how many fewer shards a node serves than it should, if it answers.
func (s *Survey) unserved(node shard.NodeID, shards int) int {
	status := s.Status[node]
	if status == nil {
		return 0
	}
	for _, c := range status.Copies {
		if c.Serving {
			shards--
		}
	}
	return shards
}

func departureOf(l *placement.Layout, node shard.NodeID) string {
	if to, transferred := l.Transfers[node]; transferred {
		return fmt.Sprint("going to group ", to)
	}
	return map[placement.State]string{placement.Drained: "draining", placement.Removing: "being removed"}[l.States[node]]
}

func (s *Survey) moveProgress(id shard.ID, members []shard.NodeID) MoveProgress {
	home, guests := s.Layout.Homes[id], s.Layout.Guests(id)
	m := MoveProgress{Shard: id, From: home.Move.Other, To: home.Group, Stage: home.Move.Stage}
	if m.Stage == placement.Copying {
		m.From, m.To = m.To, m.From
	}
	for _, node := range guests {
		c := s.Copy(node, id)
		if m.Stage == placement.Copying && (c == nil || !c.Serving) || m.Stage == placement.Switching && slices.Contains(members, node) {
			m.Waiting = append(m.Waiting, node)
		}
	}
	return m
}

// Busy reports that something is under way. A return to the plan after a failover
// does not count, since it waits for calm.
func (p Progress) Busy() bool {
	closing := slices.ContainsFunc(p.Groups, func(g GroupProgress) bool { return g.Closing })
	return closing || p.Held || len(p.Moves)+len(p.Leaving)+len(p.Idle)+len(p.Filling) > 0
}

// Print writes nothing for a cluster at rest with every node in service.
func (p Progress) Print(w io.Writer) {
	line := func(format string, args ...any) { fmt.Fprintf(w, format+"\n", args...) }
	if p.Policy.Paused {
		line(`Paused: no new copy is started until "cascade rebalance resume".`)
	}
	if len(p.Moves) > 0 {
		line("Moving: %s. %s", count(len(p.Moves), "shard"), p.Shares())
	}
	if p.Held {
		line("No move starts while there is no answer from %s. %s", Named("node", p.Silent), p.Shares())
	}
	for _, m := range p.Moves[:min(len(p.Moves), maxNamed)] {
		waits := ""
		if len(m.Waiting) > 0 {
			waits = ", waits for " + Named("node", m.Waiting)
		}
		line("  shard %d from group %d to %d: %s%s", m.Shard, m.From, m.To, m.Stage, waits)
	}
	leaving := map[shard.NodeID]bool{}
	for i, d := range p.Leaving {
		if leaving[d.Node] = true; i < maxNamed {
			line("Node %s is %s: seats left %d, copies left %d.", d.Node, d.Why, d.Seats, d.Copies)
		}
	}
	if more := len(p.Leaving) - maxNamed; more > 0 {
		line("... and %d more nodes; --json lists all.", more)
	}
	in := func(state placement.State) []shard.NodeID {
		return slices.DeleteFunc(slices.Sorted(maps.Keys(p.States)), func(n shard.NodeID) bool { return p.States[n] != state || leaving[n] })
	}
	for _, list := range [][2]string{
		{"Waiting for a group", Named("node", p.Idle)}, {"Waiting for disk space", Named("node", p.Full)},
		{fmt.Sprintf("Catching up, with %s to go", count(p.Unserved, "shard")), Named("node", p.Filling)},
		{"Waiting for a third member, so start or add a node", Named("shard", p.Short)},
		{"Drained", Named("node", in(placement.Drained))}, {"Given up as dead", Named("node", in(placement.Dead))},
		{"Returning to the planned members once all is calm", Named("shard", p.Astray)},
		{"Short of processor time, so roles and reads go elsewhere", Named("host", p.Contended)},
	} {
		if list[1] != "" {
			line("%s: %s.", list[0], list[1])
		}
	}
	fmt.Fprint(w, p.Shortage())
}

// Shortage has a line for each region that lacks nodes for its followers.
func (p Progress) Shortage() (lines string) {
	for _, region := range slices.Sorted(maps.Keys(p.Lacking)) {
		lines += fmt.Sprintf("For %s of each shard in %s, start %s there.\n", count(p.Followers[region], "follower"), region, count(p.Lacking[region], "more node"))
	}
	return lines
}

// Shares says how the shards are spread.
func (p Progress) Shares() string {
	var shards []int
	closing := 0
	for _, g := range p.Groups {
		if g.Closing {
			closing += g.Shards
		} else {
			shards = append(shards, g.Shards)
		}
	}
	text := count(len(shards), "group")
	if len(shards) > 0 {
		if text += " with "; slices.Min(shards) < slices.Max(shards) {
			text += fmt.Sprint(slices.Min(shards), " to ")
		}
		text += count(slices.Max(shards), "shard")
	}
	if closing > 0 {
		text += fmt.Sprintf(", and %d in groups that are closing", closing)
	}
	return text + "."
}

func count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}
