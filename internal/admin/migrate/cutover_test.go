//go:build compat

package migrate_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

func (c target) startFollowing(t *testing.T, from source) importRun {
	mover := c.startImport(t, "--follow", isPrimary, "--from", from.url)
	mover.awaitReports(1)
	return mover
}

func (r importRun) interrupt() importRun {
	must(r.t, r.Process.Signal(os.Interrupt))
	return r
}

func TestCopiesInAnothersSlotsAreLeftOut(t *testing.T) {
	t.Parallel()
	cluster, ctx, nodes := startTarget(t), t.Context(), startSourceCluster(t, 0)
	other, owner := nodes[0], nodes[1]
	setSlot := fmt.Sprint("CLUSTER SETSLOT ", owner.ClusterKeySlot(ctx, "{a}").Val())
	run(ctx, other, setSlot+" IMPORTING "+owner.ClusterMyID(ctx).Val(), "ASKING", "SET {a}balance 100", "ASKING", "SET {a}deleted 1", setSlot+" STABLE")
	run(ctx, owner, "SET {a}balance 5")
	mover := cluster.startFollowing(t, owner)
	wantSame(t, contents(t, cluster.redis), contents(t, owner.Client))

	run(ctx, other, "CONFIG SET maxmemory-policy allkeys-random", "CONFIG SET maxmemory 1")
	other.awaitInfo(t, "evicted_keys:2")
	run(ctx, other, "CONFIG SET maxmemory 0")
	mover.interrupt().expect(1, "2 keys were left out", `"{a}balance": it is a copy`, `"{a}deleted": it is a copy`)
	wantSame(t, contents(t, cluster.redis), contents(t, owner.Client))
}

func TestEveryPrimaryIsWatchedUntilTheLastHasBeenChecked(t *testing.T) {
	t.Parallel()
	cluster, ctx, nodes := startTarget(t), t.Context(), startSourceCluster(t, 0)
	slow, quick := nodes[0], nodes[1]
	mover := cluster.startFollowing(t, slow)
	must(t, slow.process.Signal(syscall.SIGSTOP))
	mover.interrupt().awaitReports(5)
	must(t, quick.Set(ctx, "{a}late", 1, 0).Err())
	must(t, slow.process.Signal(syscall.SIGCONT))
	mover.expect(1, "still being written", "{a}late")
}

func TestTheBaseOfAnAppendOnlyFileIsRefusedUnderAnyName(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	from := startSource(t, "--appendonly", "yes", "--dir", dir)
	eventually(t, "the source takes writes", func() bool { return from.Set(t.Context(), "later", 1, 0).Err() == nil })
	renamed := filepath.Join(dir, "dump.rdb")
	must(t, os.Link(filepath.Join(dir, "appendonlydir/appendonly.aof.1.base.rdb"), renamed))
	startTarget(t).startImport(t, "--from", renamed).expect(1, "base of an append-only file")
}

func TestAnImportOutlastsOrdinaryUseOfItsSource(t *testing.T) {
	t.Parallel()
	long := strings.Repeat("x", 400)
	cluster, ctx, from := startTarget(t), t.Context(), startSource(t, "--lua-time-limit", "10")
	from.repeat(t, 20_000, `"ZADD", "`+long+`", 1, i`)
	from.repeat(t, 70, `"SET", "{large}" .. i, string.rep("x", 2^20)`)
	mover := cluster.startFollowing(t, from)
	from.repeat(t, 70, `"DEL", "{large}" .. i`)
	must(t, from.Eval(ctx, `local ends = redis.call("TIME")[1] + 2 while redis.call("TIME")[1] + 0 < ends do end return 1`, nil).Err())
	mover.interrupt().expect(0)
	wantSame(t, contents(t, cluster.redis), contents(t, from.Client))
}

func TestALongNameThatHasGoneIsNamed(t *testing.T) {
	t.Parallel()
	cluster, from, long := startTarget(t), startSource(t), strings.Repeat("x", 2000)
	mover := cluster.startFollowing(t, from)
	run(t.Context(), from, "MULTI", "SET "+long+" 1", "DEL "+long, "EXEC")
	mover.interrupt().expect(1, "its name has 2000 bytes", "imported and checked")
}

func TestAReaderOfACountIsNoWriter(t *testing.T) {
	t.Parallel()
	cluster, p := startTarget(t), startPair(t)
	mover := cluster.startFollowing(t, p.primary)
	run(t.Context(), p.primary, "PFADD visitors a b")
	run(t.Context(), p.replica, "REPLICAOF NO ONE") // So that the last check waits.
	eventually(t, "it is copied", func() bool { return cluster.redis.Exists(t.Context(), "visitors").Val() == 1 })
	mover.interrupt().awaitReports(2)
	run(t.Context(), p.primary, "PFCOUNT visitors")
	run(t.Context(), p.replica, "REPLICAOF 127.0.0.1 "+p.port)
	mover.expect(0)
	wantSame(t, contents(t, cluster.redis), contents(t, p.primary.Client))
}

func TestACutOverFromASourceThatEvicts(t *testing.T) {
	t.Parallel()
	cluster, from := startTarget(t), startSource(t, "--maxmemory", "8mb", "--maxmemory-policy", "allkeys-lru", "--repl-backlog-size", "1mb")
	mover := cluster.startFollowing(t, from)
	for i := range 10_000 {
		must(t, from.Set(t.Context(), fmt.Sprint(i), strings.Repeat("x", 900), 0).Err())
	}
	mover.awaitReports(2)
	mover.interrupt().expect(0)
	if strings.Contains(from.Info(t.Context()).Val(), "\nevicted_keys:0") {
		t.Error("the source was not full")
	}
}

// Both sides have faults while the source is written, and the node that the import was given dies for good.
func TestTheCopyIsExactAfterFaultsOnBothSides(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T) (redis.UniversalClient, []source, []string){
		"a server": func(t *testing.T) (redis.UniversalClient, []source, []string) {
			from := startSource(t)
			return from, []source{from}, []string{isPrimary}
		},
		"Sentinels": func(t *testing.T) (redis.UniversalClient, []source, []string) {
			from := startPair(t).primary
			return from, []source{from}, []string{"--from-sentinel", startSentinel(t, from.port).url}
		},
		"a cluster": func(t *testing.T) (redis.UniversalClient, []source, []string) {
			nodes := startSourceCluster(t, 1)
			return clusterClient(t, nodes[0]), nodes[:2], nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startTarget(t)
			client, primaries, flags := start(t)
			stop := churn(t, client)
			mover := cluster.startImport(t, append(flags, "--follow", "--from", primaries[0].url, "--addr", cluster.Nodes[0].Addr)...)
			mover.awaitReports(1)
			var servers []*redis.Client
			for _, p := range primaries {
				run(t.Context(), p, "CLIENT KILL TYPE replica")
				servers = append(servers, p.Client)
			}
			cluster.Nodes[0].Kill()
			mover.awaitReports(2)
			must(t, primaries[0].process.Signal(syscall.SIGSTOP))
			mover.awaitReports(1)
			must(t, primaries[0].process.Signal(syscall.SIGCONT))
			mover.awaitReports(1)
			stop()
			mover.interrupt().expect(0)
			wantSame(t, contents(t, cluster.redis), contents(t, servers...))
		})
	}
}

func TestCascadesOwnKeysStayIfACommandOnlyNamesThem(t *testing.T) {
	t.Parallel()
	cluster, ctx, from := startTarget(t), t.Context(), startSource(t)
	own := []string{"SADD {u}blocked a", "SET {u}profile b"}
	run(ctx, cluster.redis, own...)
	run(ctx, from, "SADD {u}friends a", "SET {u}cache 1")
	mover := cluster.startFollowing(t, from)
	run(ctx, from, "SDIFFSTORE {u}visible {u}friends {u}blocked", "DEL {u}cache {u}profile")
	mover.interrupt().expect(0)
	run(ctx, from, own...)
	wantSame(t, contents(t, cluster.redis), contents(t, from.Client))
}

func TestAnAcceptedLossFailsTheCutOver(t *testing.T) {
	t.Parallel()
	cluster, from := startTarget(t), startSource(t)
	run(t.Context(), from, "SET early 1")
	mover := cluster.startFollowing(t, from)
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	for _, node := range cluster.Nodes {
		must(t, errors.Join(os.RemoveAll(node.Dir), node.Restart()))
	}
	eventually(t, "the loss is accepted", func() bool {
		return exec.CommandContext(t.Context(), devclustertest.Binary(t), "recover", "--control", strings.Join(cluster.ControlAddrs, ","), "--members-stopped", "--accept-loss").Run() == nil
	})
	mover.interrupt().expect(1, "new generation")
}

func TestAnImportOfOneNamedDatabaseSucceedsBesideAnother(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "source-with-two-databases-never-cuts-over", `exit code 1:(?s:.*)"cached": it is in database 2`)
	cluster, from := startTarget(t), startSource(t)
	run(t.Context(), from, "SELECT 1", "SET queued 1", "SELECT 2", "SET cached 1", "SELECT 0")
	mover := cluster.startImport(t, isPrimary, "--from", from.url+"/1", "--into", "1")
	if mover.Wait() != nil {
		bug.Errorf("exit code %d:\n%s", mover.ProcessState.ExitCode(), mover.output())
	}
	if !strings.Contains(mover.output(), "imported and checked 1 keys") {
		t.Errorf("the named database was not copied:\n%s", mover.output())
	}
}
