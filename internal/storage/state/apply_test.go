package state

import (
	"fmt"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestWhatIsAppliedAsideIsSeenAtOnce(t *testing.T) {
	s := openForTest(t)
	var last shard.Point
	key, hash := []byte("{t}key"), []byte("hash")
	looks := []func() string{
		func() string {
			row, err := s.Lookup(0, key)
			check(t, err)
			return string(row.Value)
		},
		func() string {
			hits := Hits{Of: [MaxHits]Hit{{Found: true}}}
			s.GetCached([]shard.Key{{Key: key}}, &hits, maxHitBytes)
			return string(hits.Of[0].Value)
		},
		func() string {
			rows, _, err := s.Scan(0, shard.Range{Prefix: key, Limit: 1}, nil, new(Arena))
			check(t, err)
			return string(rows[0].Value)
		},
		func() string {
			s.WarmWrites([]shard.Key{{Key: key}})
			value, _, err := s.Element(0, hash, []byte("field"))
			check(t, err)
			return string(value)
		},
		func() string {
			check(t, s.Flush())
			return fmt.Sprint(s.Durable(0))
		},
	}
	for round := range 4 * len(looks) {
		entries := make([]shard.Entry, 300)
		for i := range entries {
			value := fmt.Sprint(last.Position + 1)
			entries[i] = nextEntry(last, 1, element(shard.PutElement, string(hash), "field", value), head(string(hash), largeHash, ""), put(string(key), value))
			last = entries[i].Point
		}
		check(t, s.ApplyAside(0, entries))
		for _, e := range entries {
			clear(e.Bytes())
		}
		if got, want := looks[round%len(looks)](), fmt.Sprint(last.Position); got != want {
			t.Fatalf("round %d saw %q, not %q", round, got, want)
		}
	}
}
