package placement

import (
	"encoding/json"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// UnmarshalJSON keeps one copy of each sync set, which many shards have. Every node
// and client holds a whole layout.
func (l *Layout) UnmarshalJSON(data []byte) error {
	type fields Layout
	if err := json.Unmarshal(data, (*fields)(l)); err != nil {
		return err
	}
	sets := map[[shard.FullSet]shard.NodeID][]shard.NodeID{}
	for id, home := range l.Homes {
		if len(home.Members) != shard.FullSet {
			continue
		}
		set := [shard.FullSet]shard.NodeID(home.Members)
		if sets[set] == nil {
			sets[set] = slices.Clip(home.Members)
		}
		l.Homes[id].Members = sets[set]
	}
	return nil
}
