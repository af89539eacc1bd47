package command

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAPatchAgreesWithAMap(t *testing.T) {
	anyName := rapid.StringMatching(`[ab](1234567)?[\x00ab]{0,2}`) // Many have the same lead.
	anyKey := rapid.SampledFrom([]string{"", "k", "other"})
	rapid.Check(t, func(t *rapid.T) {
		var patch Patch
		model := map[string]map[string]string{"": {}, "k": {}, "other": {}}
		apply := func(kind shard.EffectKind, key, name, value string) {
			patch.Apply(shard.Effect{Kind: kind, Key: shard.AppendElementKey(nil, []byte(key), []byte(name)), Value: []byte(value)})
		}
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				key := anyKey.Draw(t, "key")
				for _, name := range rapid.SliceOf(anyName).Draw(t, "names") {
					model[key][name] = rapid.StringN(1, 1, -1).Draw(t, "value")
					apply(shard.PutElement, key, name, model[key][name])
				}
			},
			"delete": func(t *rapid.T) {
				key, name := anyKey.Draw(t, "key"), anyName.Draw(t, "name")
				delete(model[key], name)
				apply(shard.DeleteElement, key, name, "")
			},
			"clear": func(t *rapid.T) {
				key := anyKey.Draw(t, "key")
				clear(model[key])
				apply(shard.ClearElements, key, "", "")
			},
			"": func(t *rapid.T) {
				key, name := anyKey.Draw(t, "key"), anyName.Draw(t, "name")
				if value, found := patch.Element(Lookup(nil), []byte(key), []byte(name)); string(value) != model[key][name] || found != (len(value) > 0) {
					t.Fatalf("%q is %q, %v", name, value, found)
				}
				w := shard.Walk{Prefix: []byte(name[:1]), Reverse: rapid.Bool().Draw(t, "reverse")}
				if rapid.Bool().Draw(t, "edge") {
					w.Edge = []byte(name)
				}
				want := slices.DeleteFunc(slices.Sorted(maps.Keys(model[key])), func(other string) bool {
					return !strings.HasPrefix(other, name[:1]) || w.Edge != nil && (other < name) != w.Reverse
				})
				if w.Reverse {
					slices.Reverse(want)
				}
				var got []string
				patch.Walk(Lookup(nil), []byte(key), w, func(name, _ []byte) bool {
					got = append(got, string(name))
					return true
				})
				if !slices.Equal(got, want) {
					t.Fatalf("walked %q, not %q", got, want)
				}
			},
		})
	})
}
