package state

import (
	"bytes"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Two copies flush at their own times, and either may give the next page.
func TestAWalkShowsEachLastingKeyOnce(t *testing.T) {
	keys := rapid.StringMatching(`[ab]?(\{(a|b|ab|)\})?[ab\x00]{0,2}`)
	rapid.Check(t, func(t *rapid.T) {
		copies := []*Store{openSound(t, vfs.NewMem()), openSound(t, vfs.NewMem())}
		defer copies[0].Close()
		defer copies[1].Close()
		anyCopy := func() *Store { return copies[rapid.IntRange(0, 1).Draw(t, "copy")] }
		present, lasting, seen := map[string]bool{}, map[string]bool{}, map[string]bool{}
		change := func() {
			key := keys.Draw(t, "key")
			effect := put(key, "v")
			switch choice, tag := rapid.IntRange(0, 19).Draw(t, "change"), shard.Tag([]byte(key)); {
			case choice == 19:
				s := anyCopy()
				check(t, s.flush(s.allShards()))
				return
			case choice == 18 && tag != nil:
				effect = shard.Effect{Kind: shard.DeleteTag, Key: tag}
				maps.DeleteFunc(present, func(key string, _ bool) bool { return bytes.Equal(shard.Tag([]byte(key)), tag) })
			case choice > 12:
				effect = shard.Effect{Kind: shard.Delete, Key: effect.Key}
				delete(present, key)
			default:
				present[key] = true
			}
			maps.DeleteFunc(lasting, func(key string, _ bool) bool { return !present[key] })
			write(t, copies[0], 1, effect)
			write(t, copies[1], 1, effect)
		}
		for range 60 {
			change()
		}
		lasting = maps.Clone(present)
		prefix := rapid.SampledFrom([]string{"", "{a}", "b{ab}a"}).Draw(t, "prefix")
		for w := (Walk{Prefix: []byte(prefix)}); w.Effort == 0 || len(w.From) > 0; change() {
			var err error
			w.Effort = rapid.IntRange(1, 8).Draw(t, "effort")
			w.From, err = anyCopy().WalkKeys(1, w, func(row shard.Row) bool {
				key := string(row.Key)
				if seen[key] || !present[key] || !strings.HasPrefix(key, prefix) {
					t.Fatalf("the walk showed %q", key)
				}
				seen[key] = true
				return len(seen)%3 > 0
			})
			check(t, err)
		}
		for key := range lasting {
			if !seen[key] && strings.HasPrefix(key, prefix) {
				t.Fatalf("the walk left out %q", key)
			}
		}
	})
}
