package survey

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Location is one shard's sync set and tree.
type Location struct {
	Shard       shard.ID       `json:"shard"`
	Epoch       shard.Epoch    `json:"epoch"`
	Primary     shard.NodeID   `json:"primary"`
	Secondaries []shard.NodeID `json:"secondaries"`
	Followers   []Follower     `json:"followers"`
	Stale       []Cause        `json:"stale,omitempty"`
}

// Follower is one node of a tree. Parent and Position are nil if it did not
// answer, and Parent also while it has none. Standby is its second source, if it has one.
type Follower struct {
	ID       shard.NodeID    `json:"id"`
	Parent   *shard.NodeID   `json:"parent"`
	Standby  shard.NodeID    `json:"standby,omitempty"`
	Position *shard.Position `json:"position"`
}

// Locate returns a shard's newest config, and the parents in use now.
func (s *Survey) Locate(id shard.ID) Location {
	config := s.Config(id)
	at := Location{
		Shard: id, Epoch: config.Epoch, Primary: config.Primary().Node,
		Secondaries: shard.Nodes(config.Secondaries()), Followers: []Follower{}, Stale: s.WhyStale(id),
	}
	for _, node := range s.Layout.Holders(id) {
		if _, member := config.Listed(node); member {
			continue
		}
		f := Follower{ID: node}
		if c := s.Copy(node, id); c != nil {
			f.Position, f.Standby = &c.Committed.Position, c.Standby
			if c.Parent != "" {
				f.Parent = &c.Parent
			}
		}
		at.Followers = append(at.Followers, f)
	}
	return at
}

// DrawTree writes a shard's tree as text. Followers that do not hang from the
// primary come last, each with its own subtree.
func (s *Survey) DrawTree(w io.Writer, id shard.ID) {
	at := s.Locate(id)
	d := drawing{
		Survey: s, out: w, at: at,
		children: map[shard.NodeID][]shard.NodeID{at.Primary: slices.Clone(at.Secondaries)},
		drawn:    map[shard.NodeID]bool{},
	}
	for _, f := range at.Followers {
		if f.Parent != nil {
			d.children[*f.Parent] = append(d.children[*f.Parent], f.ID)
		}
	}
	if at.Epoch == 0 {
		fmt.Fprintf(w, "shard %d: no node that answered knows its sync set\n", id)
	} else {
		fmt.Fprintf(w, "shard %d, epoch %d\n", id, at.Epoch)
		d.draw(at.Primary, "", "")
	}
	if len(d.drawn) < len(s.Layout.Holders(id)) {
		fmt.Fprintln(w, "not known to be attached:")
	}
	for _, f := range at.Followers { // In rank order, so parents come first.
		d.draw(f.ID, "", "")
	}
}

type drawing struct {
	*Survey
	out      io.Writer
	at       Location
	children map[shard.NodeID][]shard.NodeID
	drawn    map[shard.NodeID]bool // Answers from different moments may form a cycle.
}

func (d *drawing) draw(node shard.NodeID, branch, indent string) {
	if d.drawn[node] {
		return
	}
	d.drawn[node] = true
	fmt.Fprintf(d.out, "%s%s\n", branch, d.describe(node))
	for i, child := range d.children[node] {
		if i < len(d.children[node])-1 {
			d.draw(child, indent+"├─ ", indent+"│  ")
		} else {
			d.draw(child, indent+"└─ ", indent+"   ")
		}
	}
}

func (d *drawing) describe(node shard.NodeID) string {
	text := fmt.Sprintf("%s (%s)", node, d.Layout.RegionOf(node))
	if node == d.at.Primary {
		text += " primary"
	} else if slices.Contains(d.at.Secondaries, node) {
		text += " secondary"
	}
	c := d.Copy(node, d.at.Shard)
	switch {
	case d.Status[node] == nil:
		return text + ": no answer"
	case c == nil:
		return text + ": has no copy yet"
	case c.Serving:
		text += fmt.Sprintf(" at %d, proof %v old", c.Committed.Position, c.Age.Round(time.Millisecond))
	default:
		text += fmt.Sprintf(" at %d, refusing reads", c.Committed.Position)
	}
	if lag := d.Lag(node, d.at.Shard); lag != nil && lag.Growing {
		text += fmt.Sprintf(", lag over %v", lag.Time.Round(time.Millisecond))
	} else if lag != nil {
		text += fmt.Sprintf(", lag %v", lag.Time.Round(time.Millisecond/10))
	}
	if c.Standby != "" {
		text += ", standby " + string(c.Standby)
	}
	if c.Problem != "" {
		text += ": " + c.Problem
	}
	return text
}
