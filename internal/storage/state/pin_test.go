package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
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

func TestALongWalkBesideManyWritesKeepsItsMomentAndItsPace(t *testing.T) {
	const key, size = "{u}board", 20_000
	for variant := range 4 {
		s, reverse, flushed := openSpacious(t, nil), variant%2 == 1, variant >= 2
		s.stopFlusher()
		write(t, s, 0, newCollection(key, size)...)
		check(t, s.Flush())
		round := 0
		change := func() { // Every other member gets a new value, and a new neighbour.
			round++
			effects := []shard.Effect{head(key, largeHash, "")}
			for i := 0; i < size; i += 2 {
				name := fmt.Sprintf("%07d", i)
				effects = append(effects, element(shard.PutElement, key, name, fmt.Sprint(round)), element(shard.PutElement, key, fmt.Sprint(name, "+", round), "new"))
			}
			write(t, s, 0, effects...)
		}
		var view View
		var want, got []string
		var passed, gathered int
		_, _, err := s.Read(0, [][]byte{[]byte(key)}, nil, &Arena{}, &view, func() {
			want, got, passed = nil, nil, 0
			w := shard.Walk{Expect: size, Reverse: reverse}
			check(t, s.WalkElements(0, []byte(key), w, func(name, value []byte) bool {
				want = append(want, fmt.Sprintf("%s=%s", name, value))
				return true
			}))
			change()
			change()
			if flushed && view.pin == nil { // The table then has only rows that are newer than the pin.
				check(t, s.Flush())
				write(t, s, 0, head(key, largeHash, ""), element(shard.PutElement, key, "first", "v"))
			}
			w.Passed = func(rows int) bool { passed += rows; return true }
			view.Walk([]byte(key), w, func(name, value []byte) bool {
				got = append(got, fmt.Sprintf("%s=%s", name, value))
				return true
			})
			if view.pin != nil {
				sc := newScanner(0, elementSection, shard.Range{Prefix: shard.AppendElementKey(nil, []byte(key), nil), Limit: 10, Reverse: reverse}, nil, new(Arena))
				view.gatherPinned(&sc)
				gathered = len(sc.overlay)
			}
		})
		if err != nil || !slices.Equal(got, want) {
			t.Fatalf("in variant %d, it gave %d members for %d: %v", variant, len(got), len(want), err)
		}
		if passed == 0 || passed > 2*len(want) || gathered > 20 {
			t.Errorf("in variant %d, it passed %d newer rows for %d members, and gathers %d for a page of 10", variant, passed, len(want), gathered)
		}
	}
}
