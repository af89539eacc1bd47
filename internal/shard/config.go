package shard

import "slices"

// Sizes of a sync set.
const (
	FullSet = 3 // What a primary recruits back to.
	MinSet  = 2 // No config lists fewer (S1).
)

// Member is one run of one node. A restarted node is a different member (S8).
type Member struct {
	Node NodeID `json:"node"`
	Boot BootID `json:"boot,string"`
}

// Config is a shard's sync set during one epoch. The control store holds only
// one config for each epoch, so a copy from any source is as good as a read.
// A Config is never changed in place.
type Config struct {
	Shard      ID         `json:"shard"`
	Epoch      Epoch      `json:"epoch"`
	Generation Generation `json:"generation"`
	Members    []Member   `json:"members"` // The primary comes first.
}

// Primary returns the primary, or the zero Member if no config is known.
func (c Config) Primary() Member {
	if len(c.Members) == 0 {
		return Member{}
	}
	return c.Members[0]
}

// Secondaries returns the members other than the primary.
func (c Config) Secondaries() []Member { return c.Members[min(1, len(c.Members)):] }

// Has reports whether c lists exactly this run of a node.
func (c Config) Has(m Member) bool { return slices.Contains(c.Members, m) }

// Listed returns the run of node that c lists, if there is one.
func (c Config) Listed(node NodeID) (Member, bool) {
	for _, m := range c.Members {
		if m.Node == node {
			return m, true
		}
	}
	return Member{}, false
}

// Next returns the config that follows c with these members.
func (c Config) Next(members []Member) Config {
	return Config{Shard: c.Shard, Epoch: c.Epoch + 1, Generation: c.Generation, Members: members}
}

// Nodes returns the members' names, in order.
func Nodes(members []Member) []NodeID {
	nodes := make([]NodeID, len(members))
	for i, m := range members {
		nodes[i] = m.Node
	}
	return nodes
}

// IDsOf returns the configs' shards, in order.
func IDsOf(configs []Config) []ID {
	ids := make([]ID, len(configs))
	for i, config := range configs {
		ids[i] = config.Shard
	}
	return ids
}
