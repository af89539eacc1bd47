package state

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// The hashes are poor on purpose: few buckets, and few fingerprints, zero among them.
func TestCacheNeverReturnsAnOutdatedValue(t *testing.T) {
	c, err := newCache(256<<10, func(bool) {})
	check(t, err)
	defer c.close()
	random := rand.New(rand.NewPCG(1, 2))
	latest, hits := map[byte][]byte{}, 0
	var arena Arena
	for step := range 200_000 {
		name := byte(random.IntN(14))
		k := cacheKey{key: []byte{name}, hash: uint64(name%12) << slotOffsetBits}
		switch random.IntN(4) {
		case 0:
			latest[name] = bytes.Repeat([]byte{byte(step)}, []int{0, 5, 900, 3000, 9000}[random.IntN(5)])
			split := random.IntN(len(latest[name]) + 1)
			c.put(k, latest[name][:split], latest[name][split:], random.IntN(10))
		case 1:
			delete(latest, name)
			c.remove(k)
		default:
			arena.Reset()
			got, hit := c.get(k, &arena)
			if want, present := latest[name]; hit && (!present || !bytes.Equal(got, want)) {
				t.Fatalf("step %d: key %d has an outdated value", step, name)
			}
			if hit {
				hits++
			}
		}
	}
	if hits == 0 {
		t.Fatal("nothing was cached")
	}
}
