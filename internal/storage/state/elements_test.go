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

// collect changes a collection as a primary would.
func (m *machine) collect(t *rapid.T) {
	id, key := anyShard.Draw(t, "shard"), anyCollection.Draw(t, "key")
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
	m.checkElements(t, anyShard.Draw(t, "shard"), anyCollection.Draw(t, "key"), shard.Range{
		Prefix: []byte(rapid.SampledFrom([]string{"", "s", "s1"}).Draw(t, "prefix")), From: []byte(anyName.Draw(t, "from")),
		Limit: rapid.IntRange(1, 200).Draw(t, "limit"), Reverse: rapid.Bool().Draw(t, "reverse"),
	})
}

func (m *machine) checkElements(t *rapid.T, id shard.ID, key string, r shard.Range) {
	v, own := m.now(id), version{rows: map[string]shard.Row{}}
	for at, row := range v.elements {
		if string(shard.ElementKey(at).Owner()) == key {
			own.rows[string(row.Key)] = row
		}
	}
	head, got, position, err := m.store.Elements(id, []byte(key), r, nil, &Arena{})
	check(t, err)
	wantHead, want := v.rows[key], own.scan(r)
	if wantHead.Key = []byte(key); position != v.point.Position || !sameRows(head, wantHead) || !slices.EqualFunc(got, want, sameRows) {
		t.Fatalf("elements %+v at %d:\n got %.600s\nwant %.600s", r, position, describe(append(got, head)...), describe(append(want, wantHead)...))
	}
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
		head, page, at, err := s.Elements(0, []byte(key), shard.Range{Limit: 2}, nil, &Arena{})
		if position = at; err != nil || len(page) != 1 || head.Version != at || !bytes.Equal(head.Value, page[0].Value) {
			t.Fatalf("at %d the head is %s and the elements are %s: %v", at, describe(head), describe(page...), err)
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
			for key := []byte(key); b.Loop(); arena.Reset() {
				if _, rows, _, err = s.Elements(0, key, shard.Range{Limit: 20, Reverse: true}, rows[:0], &arena); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
