package dashboard

import (
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/meter"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// tree is one shard as the page draws it.
type tree struct {
	Shard shard.ID       `json:"shard"`
	Epoch shard.Epoch    `json:"epoch"`
	Nodes []treeNode     `json:"nodes"`
	Stale []survey.Cause `json:"stale"`
}

type copyState string

const (
	fresh    copyState = "fresh"
	stale    copyState = "stale"
	refusing copyState = "refusing"
	silent   copyState = "silent" // Or it has no copy yet.
)

type treeNode struct {
	ID       shard.NodeID   `json:"id"`
	Region   shard.Region   `json:"region"`
	Role     wire.Role      `json:"role"`
	Parent   shard.NodeID   `json:"parent,omitempty"`
	Standby  shard.NodeID   `json:"standby,omitempty"`
	State    copyState      `json:"state"`
	Position shard.Position `json:"position"`
	Lag      *meter.Lag     `json:"lag"`
	ProofAge time.Duration  `json:"proof_age_ns"` // Negative without a proof.
	Problem  string         `json:"problem,omitempty"`
}

func treeOf(s *survey.Survey, id shard.ID) tree {
	config := s.Config(id)
	t := tree{Shard: id, Epoch: config.Epoch, Stale: s.WhyStale(id)}
	for _, node := range s.Layout.Holders(id) {
		n := treeNode{
			ID: node, Region: s.Layout.RegionOf(node), Role: wire.Follower, Parent: s.Feeder(node, config),
			State: silent, Lag: s.Lag(node, id), ProofAge: -1, Problem: s.Silent[node],
		}
		if node == config.Primary().Node {
			n.Role, n.Parent = wire.Primary, ""
		} else if _, member := config.Listed(node); member {
			n.Role = wire.Secondary
		}
		if c := s.Copy(node, id); c != nil {
			n.Position, n.ProofAge, n.Problem, n.Standby = c.Committed.Position, c.Age, c.Problem, c.Standby
			switch {
			case s.Fresh(node, id):
				n.State = fresh
			case c.Serving:
				n.State = stale
			default:
				n.State = refusing
			}
		}
		t.Nodes = append(t.Nodes, n)
	}
	return t
}
