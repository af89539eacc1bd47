package state

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestMayBeDueMissesNoDueKeyAndNeverWaitsForTheDevice(t *testing.T) {
	var d watchedDevice
	s := openSpacious(t, d.fs())
	for key, deadline := range map[string]shard.WallTime{"due": 1, "later": 100, "lasting": 0} {
		write(t, s, 0, shard.Effect{Kind: shard.Put, Key: []byte(key), Value: uncached, ExpiresAt: deadline})
	}
	expect := func(where string, exact bool) {
		d.without(t, func() {
			for _, key := range []string{"due", "later", "lasting"} {
				if got := s.MayBeDue(0, []byte(key), 2); got != (key == "due") && (exact || !got) {
					t.Errorf("%s, it says %v of %q", where, got, key)
				}
			}
		})
	}
	expect("in a table", true)
	check(t, s.Flush())
	expect("before a scout", false)
	settledExpired(t, s, 0, 2, 3)
	expect("after a scout", true)
}
