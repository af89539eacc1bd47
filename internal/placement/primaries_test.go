package placement

import (
	"maps"
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

// led returns how many shards each primary has, in rising order.
func (m *model) led() []int {
	shards := map[shard.NodeID]int{}
	for _, members := range m.members {
		shards[members[0]]++
	}
	return slices.Sorted(maps.Values(shards))
}

func TestPrimaryOfAHeavyShardLeadsFewer(t *testing.T) {
	m := newModel(t, Spec{Shards: 12, Followers: 3, SyncSets: 2}, planFleet(6, 1, 1))
	m.weights[0], m.green = 7, true
	if m.settle(); !slices.Equal(m.led(), []int{6, 6}) {
		t.Errorf("after a short watch the primaries lead %v shards", m.led())
	}
	m.green = false
	if m.settle(); !slices.Equal(m.led(), []int{3, 9}) {
		t.Errorf("the primaries lead %v shards", m.led())
	}
}

func TestSeatsSpreadToNewNodes(t *testing.T) {
	fleet := planFleet(9, 1, 1)
	m := newModel(t, Spec{Shards: 6, SyncSets: 3}, fleet[:3])
	m.admit(fleet...)
	_ = m.edit(func(l *Layout) error { l.Policy.Followers = 6; return nil })
	m.settle()
	seated := slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.members...))))
	if len(seated) != 9 || !slices.Equal(m.led(), []int{2, 2, 2}) {
		t.Errorf("the sync sets are %v", m.members)
	}
}
