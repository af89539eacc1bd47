package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAReadOutlastsACollectionThatKeepsBeingReplaced(t *testing.T) {
	const key, names = "{u}set", 8
	s, random := openSpacious(t, nil), rand.New(rand.NewPCG(1, 1))
	var values [names]string
	change := func(replaces bool) {
		effects := []shard.Effect{head(key, largeHash, "")}
		if replaces {
			effects, values = newCollection(key, 0), [names]string{}
		}
		for range 4 {
			i, kind := random.IntN(names), shard.DeleteElement
			if values[i] = ""; random.IntN(3) > 0 {
				values[i], kind = fmt.Sprint(random.Int()), shard.PutElement
			}
			effects = append(effects, element(kind, key, fmt.Sprint(i), values[i]))
		}
		if write(t, s, 0, effects...); random.IntN(8) == 0 {
			check(t, s.Flush())
		}
	}
	for round := range 100 {
		change(round == 0)
		var view View
		var want, walked, lookedUp [names]string
		_, _, err := s.Read(0, [][]byte{[]byte(key)}, nil, &Arena{}, &view, func() {
			want, walked = values, [names]string{}
			for _, replaces := range []bool{false, true, false, true, false} {
				change(replaces)
			}
			view.Walk([]byte(key), shard.Walk{Expect: 2, Reverse: round%2 == 0}, func(name, value []byte) bool {
				walked[name[0]-'0'] += string(value)
				return true
			})
			for i := range lookedUp {
				value, _ := view.Element([]byte(key), fmt.Append(nil, i))
				lookedUp[i] = string(value)
			}
		})
		if err != nil || walked != want || lookedUp != want {
			t.Fatalf("round %d: a walk gave %q and lookups %q, want %q: %v", round, walked, lookedUp, want, err)
		}
	}
}

func TestAReadOutlastsLargeRebuilds(t *testing.T) {
	const key, elements = "{u}set", 50_000
	s := openSpacious(t, nil)
	s.stopFlusher()
	rebuild := func() { write(t, s, 0, newCollection(key, elements)...) }
	rebuild()
	var view View
	_, _, err := s.Read(0, [][]byte{[]byte(key)}, nil, &Arena{}, &view, func() {
		rebuild()
		view.Element([]byte(key), []byte("0000000"))
	})
	if err != nil {
		t.Error(err)
	}
}

// Each read lets further ones begin and end under it, between the writes.
func TestOverlappingReadsEachKeepTheirOwnMoment(t *testing.T) {
	const names = 12
	type contents [2][names]string
	keys := [][]byte{[]byte("{u}a"), []byte("{u}b")}
	s, random := openSpacious(t, nil), rand.New(rand.NewPCG(2, 2))
	var values contents
	change := func(k int, replaces bool) {
		key := string(keys[k])
		effects := []shard.Effect{head(key, largeHash, "")}
		if replaces {
			effects, values[k] = newCollection(key, 0), [names]string{}
		}
		for range random.IntN(6) {
			i, kind := random.IntN(names), shard.DeleteElement
			if values[k][i] = ""; random.IntN(3) > 0 {
				values[k][i], kind = fmt.Sprint(random.Int()), shard.PutElement
			}
			effects = append(effects, element(kind, key, string(rune('a'+i)), values[k][i]))
		}
		if write(t, s, 0, effects...); random.IntN(24) == 0 {
			check(t, s.Flush())
		}
	}
	var read func(depth int)
	read = func(depth int) {
		var view View
		var want, walked, lookedUp contents
		_, _, err := s.Read(0, keys, nil, &Arena{}, &view, func() {
			want, walked = values, contents{}
			for step := range 4 {
				if change(random.IntN(len(keys)), random.IntN(4) == 0); step == 1 && depth > 0 {
					read(depth - 1)
				}
			}
			for k, key := range keys {
				view.Walk(key, shard.Walk{Expect: 2, Reverse: random.IntN(2) == 0}, func(name, value []byte) bool {
					if walked[k][name[0]-'a'] += string(value); random.IntN(8) == 0 {
						change(k, random.IntN(2) == 0)
					}
					return true
				})
				for i := range names {
					value, _ := view.Element(key, []byte{byte('a' + i)})
					lookedUp[k][i] = string(value)
				}
			}
		})
		if err != nil || walked != want || lookedUp != want {
			t.Fatalf("a walk gave %q and lookups %q, want %q: %v", walked, lookedUp, want, err)
		}
	}
	change(0, true)
	change(1, true)
	for range 100 {
		read(2)
	}
}
