package survey

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/meter"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Lag returns how late a node applies a shard's writes, or nil if no recent write
// shows it. It needs a survey from Shard.
func (s *Survey) Lag(node shard.NodeID, id shard.ID) *meter.Lag {
	primary := s.Config(id).Primary().Node
	own, leader := s.Copy(node, id), s.Copy(primary, id)
	if own == nil || leader == nil || node == primary {
		return nil
	}
	return meter.LagOf(own.Trail, leader.Trail, s.Status[node].At)
}

// Cause is one reason that some copies of a shard are stale.
type Cause struct {
	Nodes  []shard.NodeID `json:"nodes"`
	Why    string         `json:"why"`
	Advice string         `json:"advice"`
}

// Fresh reports that a node holds a recent proof for a shard.
func (s *Survey) Fresh(node shard.NodeID, id shard.ID) bool {
	c := s.Copy(node, id)
	return c != nil && c.Serving && c.Age < staleAfter
}

// Feeder returns the node that a copy gets its entries from, or "" for none.
func (s *Survey) Feeder(node shard.NodeID, config shard.Config) shard.NodeID {
	if c := s.Copy(node, config.Shard); c != nil && c.Parent != "" {
		return c.Parent
	}
	if _, member := config.Listed(node); member && node != config.Primary().Node {
		return config.Primary().Node
	}
	return ""
}

// WhyStale traces each stale copy of a shard up the tree to where the trouble
// starts. Copies that did not answer are not known to be stale.
func (s *Survey) WhyStale(id shard.ID) []Cause {
	causes, config := []Cause{}, s.Config(id)
	for _, node := range s.Layout.Holders(id) {
		if s.Copy(node, id) == nil || s.Fresh(node, id) {
			continue
		}
		cause := s.trace(node, config)
		i := slices.IndexFunc(causes, func(c Cause) bool { return c.Why == cause.Why })
		if i < 0 {
			i, causes = len(causes), append(causes, cause)
		}
		causes[i].Nodes = append(causes[i].Nodes, node)
	}
	return causes
}

func (s *Survey) trace(node shard.NodeID, config shard.Config) Cause {
	id := config.Shard
	if !s.Writable(id) {
		return s.leaderless(config)
	}
	// Answers from different moments may form a cycle, so the walk is bounded.
	for range s.Layout.Holders(id) {
		c, feeder := s.Copy(node, id), s.Feeder(node, config)
		switch {
		case c.Problem != "":
			return Cause{Why: fmt.Sprintf("%s says: %s", node, c.Problem), Advice: "The copy carries on by itself once this is put right. The node's log has more."}
		case node == config.Primary().Node:
			return Cause{Why: fmt.Sprintf("the primary %s gets no answers to its rounds", node), Advice: "Check its secondaries, and its links to them."}
		case feeder == "":
			return Cause{Why: fmt.Sprintf("%s has no parent", node), Advice: "It keeps trying its candidates. If this lasts, check its network."}
		case s.Copy(feeder, id) == nil:
			return Cause{
				Why:    fmt.Sprintf("they are fed through %s, which does not answer", feeder),
				Advice: "Its children move as soon as another parent shows a newer proof. If this lasts, check their links to the rest of the tree.",
			}
		case s.Fresh(feeder, id):
			return s.brokenLink(feeder, node, id)
		}
		node = feeder
	}
	return Cause{Why: "the tree is changing", Advice: "Ask again."}
}

func (s *Survey) leaderless(config shard.Config) Cause {
	primary := config.Primary().Node
	why := fmt.Sprintf("the primary %s does not answer, and no member has taken over", primary)
	if config.Epoch == 0 {
		why = "no node that answered knows the sync set"
	} else if s.Status[primary] != nil {
		why = fmt.Sprintf("the primary %s commits nothing", primary)
	}
	for _, m := range config.Members {
		if c := s.Copy(m.Node, config.Shard); c != nil && c.Problem != "" {
			why += fmt.Sprintf(" (%s says: %s)", m.Node, c.Problem)
			break
		}
	}
	return Cause{Why: why, Advice: "No proofs are made meanwhile. A failover needs one member and the control store; start whichever is down."}
}

func (s *Survey) brokenLink(feeder, node shard.NodeID, id shard.ID) Cause {
	why := fmt.Sprintf("%s (%s) gets no recent proof from %s (%s), which is fresh", node, s.Layout.RegionOf(node), feeder, s.Layout.RegionOf(feeder))
	if ahead, own := s.Copy(feeder, id).Committed.Position, s.Copy(node, id).Committed.Position; ahead > own && ahead.Generation() == own.Generation() {
		why += fmt.Sprintf(" and %d entries ahead", ahead-own)
	}
	return Cause{Why: why, Advice: fmt.Sprintf("If the gap shrinks, it is catching up. Otherwise check that link, and the disk and CPU of %s.", node)}
}

// ExplainFreshness answers "why is this key stale?" in words.
func (s *Survey) ExplainFreshness(w io.Writer, id shard.ID) {
	causes := s.WhyStale(id)
	for _, cause := range causes {
		fmt.Fprintf(w, "Stale on %s: %s.\n  %s\n", Named("node", cause.Nodes), cause.Why, cause.Advice)
	}
	var oldest time.Duration
	var silent []shard.NodeID
	for _, node := range s.Layout.Holders(id) {
		if c := s.Copy(node, id); c != nil {
			oldest = max(oldest, c.Age)
		} else {
			silent = append(silent, node)
		}
	}
	if len(causes) == 0 && len(silent) < len(s.Layout.Holders(id)) {
		fmt.Fprintf(w, "Not stale: every copy that answered has all writes confirmed more than %v ago.\n"+
			"  To read a newer write, pass on its session token, or read with a greatest age of 0.\n", (oldest + time.Millisecond).Truncate(time.Millisecond))
	}
	if len(silent) > 0 {
		fmt.Fprintf(w, "Unknown for %s. A copy that is cut off refuses reads after %v.\n", Named("node", silent), shard.MaxAge)
	}
}
