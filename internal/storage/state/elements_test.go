package state

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/shard"
)

const largeHash = shard.TypeHash | shard.Large

func head(key string, holds shard.Type, value string) shard.Effect {
	return shard.Effect{Kind: shard.Put, Type: holds, Key: []byte(key), Value: []byte(value)}
}

func element(kind shard.EffectKind, key, name, value string) shard.Effect {
	return shard.Effect{Kind: kind, Key: shard.AppendElementKey(nil, []byte(key), []byte(name)), Value: []byte(value)}
}

// newCollection returns the effects that make a large collection of so many elements.
func newCollection(key string, elements int) []shard.Effect {
	effects := []shard.Effect{head(key, largeHash, ""), element(shard.ClearElements, key, "", "")}
	for i := range elements {
		effects = append(effects, element(shard.PutElement, key, fmt.Sprintf("%07d", i), "twenty bytes of text"))
	}
	return effects
}

var (
	// The model also puts strings at these keys, deletes them, and deletes their tags.
	modelCollections = []string{"", "\xff", "{a}", "{a}1", "{a}\xff", "x{a}1", "{b}2"}
	anyCollection    = rapid.SampledFrom(modelCollections)
	anyName          = rapid.StringMatching(`[s\x00\x{7f}]?[0-4]{0,2}`)
)

func applyToModelElements(elements, rows map[string]shard.Row, effect shard.Effect, position shard.Position) {
	switch effect.Kind {
	case shard.PutElement:
		elements[string(effect.Key)] = shard.Row{Key: shard.ElementKey(effect.Key).Name(), Value: effect.Value, Version: position}
	case shard.DeleteElement:
		delete(elements, string(effect.Key))
	default:
		maps.DeleteFunc(elements, func(key string, _ shard.Row) bool {
			cleared := effect.Kind == shard.ClearElements && bytes.Equal(shard.ElementKey(key).Prefix(), effect.Key)
			return cleared || !rows[string(shard.ElementKey(key).Owner())].Type.IsLarge()
		})
	}
}

func (m *machine) collect(t *rapid.T) {
	m.change(t, anyShard.Draw(t, "shard"), anyCollection.Draw(t, "key"))
}

// change changes a collection as a primary would.
func (m *machine) change(t *rapid.T, id shard.ID, key string) {
	v := m.now(id)
	effects := []shard.Effect{head(key, largeHash, "count")}
	if !v.rows[key].Type.IsLarge() || rapid.IntRange(0, 9).Draw(t, "anew") == 9 {
		effects = append(effects, element(shard.ClearElements, key, "", ""))
	}
	for range rapid.SampledFrom([]int{1, 3, 40}).Draw(t, "changes") {
		kind := rapid.SampledFrom([]shard.EffectKind{shard.PutElement, shard.PutElement, shard.DeleteElement}).Draw(t, "kind")
		effects = append(effects, element(kind, key, anyName.Draw(t, "name"), strconv.Itoa(len(m.history[id]))))
	}
	if rapid.IntRange(0, 9).Draw(t, "small") == 9 {
		effects = []shard.Effect{head(key, shard.TypeSet, "whole")}
	}
	e := nextEntry(v.point, v.time, effects...)
	m.history[id] = append(m.history[id], v.after(e))
	check(t, m.store.Apply(id, []shard.Entry{e}))
}

func (m *machine) elements(t *rapid.T) {
	w := shard.Walk{
		Prefix: []byte(rapid.SampledFrom([]string{"", "s", "s1"}).Draw(t, "prefix")),
		Expect: rapid.IntRange(0, 200).Draw(t, "expect"), Reverse: rapid.Bool().Draw(t, "reverse"),
	}
	if rest := anyName.Draw(t, "edge"); rest != "" {
		w.Edge = slices.Concat(w.Prefix, []byte(rest))
	}
	id, key := anyShard.Draw(t, "shard"), anyCollection.Draw(t, "key")
	if !m.now(id).rows[key].Type.IsLarge() {
		m.change(t, id, key)
	}
	if m.now(id).rows[key].Type.IsLarge() { // The change may have made it small. Nobody reads the elements that are then left.
		m.trims(t, id, key)
	}
	m.checkElements(t, id, key, w, rapid.IntRange(1, 200).Draw(t, "limit"), rapid.IntRange(0, 3).Draw(t, "disturbed"))
}

// trims walks a few elements at a time, as a primary does, from edges that move either way.
func (m *machine) trims(t *rapid.T, id shard.ID, key string) {
	w := shard.Walk{Expect: rapid.IntRange(1, 3).Draw(t, "few"), Reverse: rapid.Bool().Draw(t, "from the top")}
	for range 4 {
		w.Edge = []byte(anyName.Draw(t, "next edge"))
		var got []string
		check(t, m.store.WalkElements(id, []byte(key), w, func(name, value []byte) bool {
			got = append(got, fmt.Sprintf("%q=%s", name, value))
			return len(got) < 2*w.Expect
		}))
		if want := m.now(id).walk(key, w); !slices.Equal(got, want[:min(len(want), 2*w.Expect)]) {
			t.Fatalf("%+v: got %v, want the start of %v", w, got, want)
		}
	}
}

// checkElements changes the collection during the first attempts at the read, so that the later ones need a pin.
func (m *machine) checkElements(t *rapid.T, id shard.ID, key string, w shard.Walk, limit, disturbed int) {
	var view View
	var then version
	var got, want []string
	heads, position, err := m.store.Read(id, [][]byte{[]byte(key)}, nil, &Arena{}, &view, func() {
		then, got, want = m.now(id), nil, nil
		if disturbed--; disturbed >= 0 {
			m.change(t, id, key)
			if m.change(t, id, key); rapid.IntRange(0, 5).Draw(t, "flush") == 5 {
				m.flush(t)
			}
		}
		if !then.rows[key].Type.IsLarge() {
			return
		}
		view.Walk([]byte(key), w, func(name, value []byte) bool {
			got = append(got, fmt.Sprintf("%q=%s", name, value))
			return len(got) < limit
		})
		want = then.walk(key, w)
		want = want[:min(limit, len(want))]
		if name := anyName.Draw(t, "any name"); limit > 3 {
			_, found := view.Element([]byte(key), []byte(name))
			got = append(got, strconv.FormatBool(found))
			want = append(want, strconv.FormatBool(then.elements[string(shard.AppendElementKey(nil, []byte(key), []byte(name)))].Exists()))
		}
		for _, at := range slices.Concat(slices.Sorted(maps.Keys(then.elements)), slices.Sorted(maps.Keys(m.now(id).elements))) {
			if element := shard.ElementKey(at); string(element.Owner()) == key && limit > 3 {
				value, found := view.Element([]byte(key), element.Name())
				got = append(got, fmt.Sprint(string(value), found))
				want = append(want, fmt.Sprint(string(then.elements[at].Value), then.elements[at].Exists()))
			}
		}
	})
	check(t, err)
	for at := range then.elements { // A primary finds them in the cache, where an earlier read may have left others.
		if element, now := shard.ElementKey(at), m.now(id); string(element.Owner()) == key && now.rows[key].Type.IsLarge() {
			value, found, err := m.store.Element(id, []byte(key), element.Name())
			if want := now.elements[at]; err != nil || found != want.Exists() || !bytes.Equal(value, want.Value) {
				t.Fatalf("%q is %q, %v, and should be %s", at, value, err, describe(want))
			}
		}
	}
	head := then.rows[key]
	if head.Key = []byte(key); position != then.point.Position || !sameRows(heads[0], head) || !slices.Equal(got, want) {
		t.Fatalf("elements %+v at %d:\n got %s %v\nwant %s %v", w, position, describe(heads...), got, describe(head), want)
	}
}

func (v version) walk(key string, w shard.Walk) (found []string) {
	for _, at := range slices.Sorted(maps.Keys(v.elements)) {
		row := v.elements[at]
		if string(shard.ElementKey(at).Owner()) == key && bytes.HasPrefix(row.Key, w.Prefix) && (len(w.Edge) == 0 || (bytes.Compare(row.Key, w.Edge) < 0) == w.Reverse) {
			found = append(found, fmt.Sprintf("%q=%s", row.Key, row.Value))
		}
	}
	if w.Reverse {
		slices.Reverse(found)
	}
	return found
}

func TestElementsLeaveTheDiskWithTheirCollection(t *testing.T) {
	const key = "{u}:inbox"
	for name, effects := range map[string][]shard.Effect{
		"deleted":           {{Kind: shard.Delete, Key: []byte(key)}, element(shard.ClearElements, key, "", "")},
		"its tag deleted":   {{Kind: shard.DeleteTag, Key: []byte("u")}},
		"changed, then set": {head(key, largeHash, ""), element(shard.PutElement, key, "new", ""), put(key, "text")},
	} {
		for _, size := range []int{fewRows, 100} {
			s := openSpacious(t, nil)
			write(t, s, 0, slices.Concat(newCollection(key, size), newCollection("{v}:inbox", 3))...)
			check(t, s.Flush())
			write(t, s, 0, effects...)
			check(t, s.Flush())
			if left := countStored(t, s, 0, elementSection); left != 3 {
				t.Errorf("%s, of %d: %d elements are stored, and only the neighbour's 3 should be", name, size, left)
			}
		}
	}
}

func TestAHeadAndItsElementsAreReadAtOnePosition(t *testing.T) {
	s, key := openSpacious(t, nil), "{u}:counters"
	write(t, s, 0, append(newCollection(key, 0), head(key, largeHash, "0"), element(shard.PutElement, key, "n", "0"))...)
	var writer sync.WaitGroup
	defer writer.Wait()
	const writes = 5000
	writer.Go(func() {
		for i := 1; i <= writes; i++ {
			n := strconv.Itoa(i)
			if err := tryWrite(s, 0, head(key, largeHash, n), element(shard.PutElement, key, "n", n)); err != nil || i%500 == 0 && s.Flush() != nil {
				t.Error("the store failed:", err)
			}
		}
	})
	for position := shard.Position(0); position <= writes && !t.Failed(); {
		var view View
		var values [][]byte
		heads, at, err := s.Read(0, [][]byte{[]byte(key)}, nil, &Arena{}, &view, func() {
			value, _ := view.Element([]byte(key), []byte("n"))
			values = [][]byte{value}
			view.Walk([]byte(key), shard.Walk{Expect: 2}, func(_, value []byte) bool {
				values = append(values, value)
				return true
			})
		})
		if position = at; err != nil || heads[0].Version != at || !slices.EqualFunc(values, [][]byte{heads[0].Value, heads[0].Value}, bytes.Equal) {
			t.Fatalf("at %d the head is %s and the elements are %q: %v", at, describe(heads...), values, err)
		}
	}
}

// BenchmarkCollection reads from files and the cache, as a follower mostly does.
func BenchmarkCollection(b *testing.B) {
	s, err := Open(Options{FS: vfs.NewMem(), Dir: testDir})
	check(b, err)
	defer s.Close()
	write(b, s, 0, head("whole/10", shard.TypeHash, string(make([]byte, 10*30))))
	for _, size := range []int{10, 100, 1_000_000} {
		for effects := range slices.Chunk(newCollection(fmt.Sprint("elements/", size), size), shard.MaxBatchKeys) {
			write(b, s, 0, effects...)
		}
	}
	check(b, s.Flush())
	for _, key := range []string{"whole/10", "elements/10", "elements/100", "elements/1000000"} {
		b.Run(key, func(b *testing.B) {
			var arena Arena
			var rows []shard.Row
			var view View
			keys, left := [][]byte{[]byte(key)}, 0
			visit := func(_, _ []byte) bool {
				left--
				return left > 0
			}
			read := func() {
				if left = 20; view.Row(keys[0]).Type.IsLarge() {
					view.Walk(keys[0], shard.Walk{Expect: left, Reverse: true}, visit)
				}
			}
			for ; b.Loop(); arena.Reset() {
				if rows, _, err = s.Read(0, keys, rows[:0], &arena, &view, read); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestATrimSeesWhatAFlushHasPutInItsWay(t *testing.T) {
	const key = "{u}:inbox"
	s := openSpacious(t, nil)
	write(t, s, 0, newCollection(key, 3*stretchRows)...)
	for i := 1; i < 3*stretchRows; i++ {
		edge := fmt.Sprintf("%07d+", i-1)
		want := fmt.Sprintf("%07d", i)
		if i%(stretchRows+10) == 1 {
			want = edge
			write(t, s, 0, head(key, largeHash, ""), element(shard.PutElement, key, want, ""))
			check(t, s.Flush())
		}
		var got string
		check(t, s.WalkElements(0, []byte(key), shard.Walk{Edge: []byte(edge), Expect: 1}, func(name, _ []byte) bool {
			got = string(name)
			return false
		}))
		if got != want {
			t.Fatalf("the first from %s is %q, want %s", edge, got, want)
		}
	}
}
