package migrate_test

import (
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/admin/backup"
	"github.com/cascade-kv/cascade/internal/admin/migrate"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const sample = "../rdb/testdata/valkey-9.1.rdb"

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// target is a cluster with a client of its gateway.
type target struct {
	*devcluster.Cluster
	redis *redis.Client
}

func startTarget(t testing.TB) target { return startTargetOf(t, 4) }

func startTargetOf(t testing.TB, shards int) target {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: shards, GatewaysPerRegion: 1})
	client := redis.NewClient(&redis.Options{
		Addr: cluster.Gateways[0].RESP, ReadTimeout: time.Minute,
		OnConnect: func(ctx context.Context, c *redis.Conn) error { return c.ReadWrite(ctx).Err() },
	})
	t.Cleanup(func() { _ = client.Close() })
	return target{cluster, client}
}

// importRun is a `cascade import` that has started.
type importRun struct {
	*exec.Cmd
	t   testing.TB
	log string
}

func (c target) startImport(t testing.TB, args ...string) importRun {
	run := importRun{exec.CommandContext(t.Context(), devclustertest.Binary(t), append([]string{"import", "--addr", c.Addr()}, args...)...), t, filepath.Join(t.TempDir(), "log")}
	log, err := os.Create(run.log)
	must(t, err)
	defer log.Close()
	run.Stdout, run.Stderr = log, log
	must(t, run.Start())
	return run
}

func (r importRun) output() string {
	text, err := os.ReadFile(r.log)
	must(r.t, err)
	return string(text)
}

// expect waits for the end.
func (r importRun) expect(code int, phrases ...string) {
	r.t.Helper()
	_ = r.Wait() // The exit code says more.
	if r.ProcessState.ExitCode() != code || slices.ContainsFunc(phrases, func(phrase string) bool { return !strings.Contains(r.output(), phrase) }) {
		r.t.Fatalf("%v, and not %d with %q:\n%.4000s", r.ProcessState, code, phrases, r.output())
	}
}

func TestImportOfAFile(t *testing.T) {
	cluster, ctx := startTarget(t), t.Context()
	data, err := os.ReadFile(sample)
	must(t, err)
	damaged := filepath.Join(t.TempDir(), "dump.rdb")
	data[len(data)-10]++
	must(t, os.WriteFile(damaged, data, 0o600))
	cluster.startImport(t, "--from", damaged).expect(1, "checksum is wrong")
	base := filepath.Join(t.TempDir(), "appendonly.aof.2.base.rdb")
	data[len(data)-10]--
	must(t, os.WriteFile(base, data, 0o600))
	cluster.startImport(t, "--from", base).expect(1, "base of an append-only file")
	cluster.startImport(t, "--from", sample, "--follow").expect(1, "--follow needs")
	if n, err := cluster.redis.DBSize(ctx).Result(); n != 0 || err != nil {
		t.Errorf("refused imports left %d keys: %v", n, err)
	}

	must(t, cluster.redis.HSet(ctx, "hash:plain", "earlier", "1").Err())
	cluster.startImport(t, "--from", sample).expect(1, "1 keys were left out", "imported and checked 19 keys", `"elsewhere": it is in database 3`)
	if got := cluster.redis.HPExpireTime(ctx, "fields:plain", "a").Val(); !slices.Equal(got, []int64{4102444800000}) {
		t.Errorf("a field expires at %v", got)
	}
	if got := cluster.redis.HLen(ctx, "hash:plain").Val(); got != 2 {
		t.Errorf("a hash that was replaced has %d fields", got)
	}
	if got := cluster.redis.Do(ctx, "PEXPIRETIME", "hash:packed").Val(); got != int64(4102444800456) {
		t.Errorf("a hash expires at %v", got)
	}

	cluster.startImport(t, "--from", sample, "--database", "3", "--into", "9").expect(1, "imported and checked 1 keys")
	ninth := redis.NewClient(&redis.Options{Addr: cluster.Nodes[0].RESP, DB: 9})
	defer ninth.Close()
	if got := ninth.Keys(ctx, "*").Val(); !slices.Equal(got, []string{"elsewhere"}) || cluster.redis.Exists(ctx, "elsewhere").Val() != 0 {
		t.Errorf("database 9 has %q, or database 0 has its key", got)
	}

	old := filepath.Join(t.TempDir(), "old.rdb") // Its one key expired a second after it was saved.
	must(t, os.WriteFile(old, []byte("REDIS0004\xfa\x05ctime\x011\xfd\x02\x00\x00\x00\x00\x01k\x01v\xff"), 0o600))
	cluster.startImport(t, "--from", old).expect(0, "1 keys have expired", "its server's clock was slow")

	// Only the cluster's clock says whether a key may have expired.
	for now, expired := range map[shard.WallTime]bool{clock.Wall(): false, 4102444900000: true} {
		router, err := route.Dial(ctx, cluster.Addrs(), route.Options{})
		must(t, err)
		defer router.Close()
		var named strings.Builder
		writer := backup.New(router, io.Discard)
		_, err = migrate.FromFile(ctx, sample, migrate.Options{
			Shards: writer.Shards(), Progress: io.Discard, Keys: &named, Now: func() shard.WallTime { return now },
			Dial: func(ctx context.Context) (*cascade.Client, error) {
				return cascade.Dial(ctx, cluster.Addr(), cascade.Options{})
			},
			Commit: func(ctx context.Context, ops []shard.Op) (shard.Outcome, shard.Position, error) {
				for i, op := range ops {
					if ops[i].Expiry = shard.ExpiryNever; len(op.Value) > 0 && (string(op.Key) == "zset:plain" || string(op.Key) == "string:8") {
						op.Value[len(op.Value)-1]++
					}
				}
				return writer.Commit(ctx, ops)
			},
		})
		for key, differs := range map[string]bool{"string:expiring": !expired, "hash:packed": !expired, "zset:plain": true, "string:8": true} {
			if err == nil || strings.Contains(named.String(), `differs "`+key) != differs {
				t.Errorf("at %d the check misjudged %s: %v\n%s", now, key, err, &named)
			}
		}
	}
}
