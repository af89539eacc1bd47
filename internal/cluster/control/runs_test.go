package control

import (
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestANodesRunsAddUpUntilTheStoreRestarts(t *testing.T) {
	t.Parallel()
	_, c, _ := placed(t, 1)
	for _, step := range []struct {
		latest, named Restart
		boot          shard.BootID
		want          []shard.BootID
	}{
		{"first", "first", 7, []shard.BootID{7}},
		{"first", "first", 8, []shard.BootID{7, 8}},
		{"second", "first", 9, nil},
		{"second", "second", 9, []shard.BootID{9}},
		{"second", "first", 10, []shard.BootID{9}},
	} {
		_, err := c.guarded(t.Context(), clientv3.OpPut(restartKey, string(step.latest)))
		must(t, err)
		must(t, c.NameRuns(t.Context(), step.named, "n0", []shard.BootID{step.boot}))
		got, err := c.Vouchers(t.Context(), step.latest, []shard.NodeID{"n0"})
		if must(t, err); !slices.EqualFunc(got.Runs, step.want, func(m shard.Member, boot shard.BootID) bool { return m.Boot == boot }) {
			t.Errorf("after %+v the runs are %v", step, got.Runs)
		}
	}
}
