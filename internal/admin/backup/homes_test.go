package backup

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestOnlyARestoreReplacesHomes(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 2, Secure: true})
	homes := shard.Homes{{Name: "elsewhere", First: 5, Last: 900, Region: "elsewhere"}}
	for token, want := range map[string]string{"read-write": "NOPERM", "admin": "only a restore"} {
		result := connect(t, cluster, token).router.Do(t.Context(), &wire.Request{Verb: wire.AdoptHomes, Homes: homes}, route.Plan{Node: "n0", Timeout: time.Minute})
		if result.Err == nil {
			t.Fatalf("the %s token replaced the homes", token)
		}
		wantError(t, result.Err, want)
	}
	c, dir := connect(t, cluster, "admin"), t.TempDir()
	m, err := c.Backup(t.Context(), depot.Folder(dir), false)
	must(t, err)
	m.Homes = homes
	must(t, manifestIn(dir).write(t.Context(), m))
	_, err = c.Restore(t.Context(), folder(dir), false)
	must(t, err)
	m, err = c.Backup(t.Context(), depot.Folder(t.TempDir()), false)
	if must(t, err); !m.Homes.Keeps(homes) {
		t.Errorf("the next backup has the homes %v", m.Homes)
	}
}
