package command

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

// storedNames lie beneath a patch.
type storedNames []string

func (storedNames) Element(_, _ []byte) ([]byte, bool) { return nil, false }

func (s storedNames) Walk(_ []byte, w shard.Walk, visit func(name, value []byte) bool) {
	for _, name := range s.selected(w) {
		if !visit([]byte(name), nil) {
			return
		}
	}
}

func (s storedNames) selected(w shard.Walk) []string {
	names := slices.DeleteFunc(slices.Clone(s), func(name string) bool {
		return !strings.HasPrefix(name, string(w.Prefix)) || len(w.Edge) > 0 && (name < string(w.Edge)) != w.Reverse
	})
	if w.Reverse {
		slices.Reverse(names)
	}
	return names
}

// draining is a collection from whose start some walks take names.
type draining struct {
	patch   Patch
	beneath storedNames
	present map[string]bool
	passed  int
}

func newDraining(names int) *draining {
	d := &draining{present: map[string]bool{}}
	for i := range names {
		d.present[fmt.Sprintf("%03d", i)] = true
	}
	d.beneath = slices.Sorted(maps.Keys(d.present))
	return d
}

func (d *draining) apply(kind shard.EffectKind, name string) {
	d.present[name] = true
	if kind == shard.DeleteElement {
		delete(d.present, name)
	}
	d.patch.Apply(shard.Effect{Kind: kind, Key: shard.AppendElementKey(nil, []byte("k"), []byte(name))})
}

func (d *draining) take(t *testing.T, w shard.Walk, count int) {
	var got []string
	w.Passed = func(rows int) bool {
		d.passed += rows
		return true
	}
	d.patch.Walk(d.beneath, []byte("k"), w, func(name, _ []byte) bool {
		got = append(got, string(name))
		return len(got) < count
	})
	want := storedNames(slices.Sorted(maps.Keys(d.present))).selected(w)
	if want = want[:min(count, len(want))]; !slices.Equal(got, want) {
		t.Fatalf("%+v showed %q, and not %q", w, got, want)
	}
	for _, name := range got {
		d.apply(shard.DeleteElement, name)
	}
}

func TestDrainingACollectionPassesEachDeleteAboutOnce(t *testing.T) {
	const names = 600
	for _, w := range []shard.Walk{{}, {Reverse: true}, {Edge: []byte("0")}, {Edge: []byte("9"), Reverse: true}} {
		d := newDraining(names)
		for range names {
			d.take(t, w, 1)
		}
		if d.passed > 2*names {
			t.Errorf("%+v passed %d rows", w, d.passed)
		}
	}
}

func TestGapsHideNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	anyName := func() string {
		return fmt.Sprintf("%03d", random.IntN(200)) + []string{"", "", "\x00", "5"}[random.IntN(4)]
	}
	for range 100 {
		d := newDraining(200)
		for range 150 {
			name := anyName()
			w := shard.Walk{Prefix: []byte(name[:random.IntN(2)]), Reverse: random.IntN(2) == 0}
			if random.IntN(2) == 0 {
				w.Edge = []byte(name)
			}
			d.take(t, w, 1+random.IntN(8))
			for range random.IntN(4) {
				d.apply(shard.PutElement, anyName())
			}
		}
	}
}
