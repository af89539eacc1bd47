package state

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"pgregory.net/rapid"
)

func TestAResidentFilterAnswersAsPebblesDoes(t *testing.T) {
	keys := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 20), 1, 300)
	rapid.Check(t, func(t *rapid.T) {
		added, writer := keys.Draw(t, "added"), keyFilter.NewWriter(pebble.TableFilter)
		for i := range rapid.IntRange(0, 255).Draw(t, "more") {
			added = append(added, []byte{byte(i), 0xff, 0x80})
		}
		for _, key := range added {
			writer.AddKey(key)
		}
		stored := writer.Finish(nil)
		filter := newResidentFilter(stored)
		for _, key := range slices.Concat(added, keys.Draw(t, "others")) {
			if got := filter.mayHave(hashKey(key)); filter == nil || got != keyFilter.MayContain(pebble.TableFilter, stored, key) {
				t.Fatalf("it says %v of %q", got, key)
			}
		}
	})
}

func TestSignpostsLeaveOutOnlyLowerAndHigherKeys(t *testing.T) {
	anyKey := rapid.SliceOfBytesMatching(`(ab)?(\x00{7}|b{9})?[\x00ab]{0,3}`)
	rapid.Check(t, func(t *rapid.T) {
		keys, sought := rapid.SliceOf(anyKey).Draw(t, "keys"), anyKey.Draw(t, "sought")
		slices.SortFunc(keys, bytes.Compare)
		posts := newSignposts(len(keys), func(i int) []byte { return keys[i] })
		from, to := posts.around(sought)
		for i, key := range keys {
			if order := bytes.Compare(key, sought); i < from && order >= 0 || i >= to && order <= 0 {
				t.Fatalf("key %d is left out of %d to %d", i, from, to)
			}
		}
	})
}
