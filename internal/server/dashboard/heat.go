package dashboard

import (
	"cmp"
	"math"
	"slices"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// MaxHot is how many hot shards, and how many hot keys, an overview lists.
const MaxHot = 50

// HotShard is a shard's load over all its copies.
type HotShard struct {
	Shard   shard.ID     `json:"shard"`
	Primary shard.NodeID `json:"primary"`
	Rates
}

// minKeySamples keeps out the keys that an even load shows by chance.
const minKeySamples = 5

// HotKey is a key's estimated load on the nodes where it is among the hottest.
type HotKey struct {
	Key   string   `json:"key"`           // See showKey.
	Cut   bool     `json:"cut,omitempty"` // Key is only its beginning.
	Shard shard.ID `json:"shard"`
	Rates
	samples int
	whole   uint64
}

func (o *Overview) addHeat(s *survey.Survey, pulses []*wire.Pulse) {
	shards := make([]HotShard, s.Layout.Shards())
	for _, p := range pulses {
		for id, load := range p.Traffic.Loads() {
			if int(id) < len(shards) {
				shards[id].count(load.Reads, load.Writes, p.Traffic.Period)
			}
		}
	}
	most := slices.MaxFunc(shards, func(a, b HotShard) int { return cmp.Compare(a.load(), b.load()) }).load()
	heat := make([]byte, len(shards))
	for id := range shard.ID(len(shards)) {
		shards[id].Shard, shards[id].Primary = id, s.Config(id).Primary().Node
		if heat[id] = 'x'; s.TakesWrites(id) {
			o.Writable++
			heat[id] = '0' + byte(math.Ceil(shards[id].load()/max(most, 1)*9))
		}
	}
	o.Heat, o.HotShards, o.HotKeys = string(heat), hottest(shards), hottest(keyLoads(pulses))
}

func keyLoads(pulses []*wire.Pulse) []HotKey {
	keys, index := []HotKey{}, map[HotKey]int{}
	for _, p := range pulses {
		for _, seen := range p.Traffic.HotKeys {
			name := HotKey{Key: string(seen.Key), Shard: seen.Shard, whole: seen.Whole}
			i, known := index[name]
			if !known {
				i, index[name] = len(keys), len(keys)
				keys = append(keys, HotKey{Key: showKey(name.Key), Cut: seen.Whole != 0, Shard: seen.Shard})
			}
			keys[i].samples += seen.Samples
			keys[i].count(seen.Reads, seen.Writes, p.Traffic.Period)
		}
	}
	return slices.DeleteFunc(keys, func(k HotKey) bool { return k.samples < minKeySamples })
}

func hottest[T interface{ load() float64 }](all []T) []T {
	all = slices.DeleteFunc(all, func(t T) bool { return t.load() == 0 })
	slices.SortStableFunc(all, func(a, b T) int { return cmp.Compare(b.load(), a.load()) })
	return all[:min(len(all), MaxHot)]
}
