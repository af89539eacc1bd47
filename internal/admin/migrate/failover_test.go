//go:build compat

package migrate_test

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// cable carries connections to a server until it is cut. Then it drops their bytes, and neither end is told.
type cable struct {
	port string
	cut  atomic.Bool
}

func startCable(t *testing.T, to source) *cable {
	c := &cable{port: freePort(t)}
	listener, err := net.Listen("tcp", "127.0.0.1:"+c.port)
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", to.Options().Addr); err == nil {
				go c.carry(t, near, far)
				go c.carry(t, far, near)
			}
		}
	}()
	return c
}

func (c *cable) carry(t *testing.T, from io.Reader, to io.WriteCloser) {
	defer to.Close()
	chunk := make([]byte, 4096)
	for n, err := from.Read(chunk); err == nil; n, err = from.Read(chunk) {
		if !c.cut.Load() {
			_, _ = to.Write(chunk[:n])
		}
	}
	if c.cut.Load() {
		<-t.Context().Done()
	}
}

func (s source) awaitInfo(t *testing.T, text string) {
	t.Helper()
	eventually(t, text, func() bool { return strings.Contains(s.Info(t.Context(), "all").Val(), text) })
}

// pair is a primary, and a replica that reaches it by a cable.
type pair struct {
	primary, replica source
	*cable
}

func startPair(t *testing.T) pair {
	p := pair{primary: startSource(t, "--repl-ping-replica-period", "50")}
	p.cable = startCable(t, p.primary)
	p.replica = startSource(t, "--replicaof", "127.0.0.1", p.port)
	p.replica.awaitInfo(t, "master_link_status:up")
	run(t.Context(), p.primary, "SET early 1", "WAIT 1 30000")
	return p
}

func startSentinel(t *testing.T, primaryPort string) source {
	port, config := freePort(t), filepath.Join(t.TempDir(), "sentinel.conf")
	must(t, os.WriteFile(config, []byte("sentinel monitor main 127.0.0.1 "+primaryPort+" 1\n"), 0o600))
	sentinel := startServer(t, port, config, "--sentinel", "--bind", "127.0.0.1", "--port", port)
	sentinel.awaitInfo(t, "slaves=1")
	return sentinel
}

func TestAnImportFailsIfSentinelHasReplacedItsSource(t *testing.T) {
	t.Parallel()
	cluster, p := startTarget(t), startPair(t)
	sentinel := startSentinel(t, p.port)
	p.primary.awaitInfo(t, "cmdstat_publish")
	cluster.startImport(t, "--from", p.primary.url, "--from-sentinel", sentinel.url).expect(0)
	mover := cluster.startImport(t, "--follow", "--from", p.primary.url, "--from-sentinel", sentinel.url)
	mover.awaitReports(1)

	p.cut.Store(true)
	run(t.Context(), sentinel, "SENTINEL SET main down-after-milliseconds 2000")
	sentinel.awaitInfo(t, "address=127.0.0.1:"+p.replica.port)
	must(t, p.replica.Set(t.Context(), "late", 1, 0).Err())
	must(t, mover.Process.Signal(os.Interrupt))
	mover.expect(1, "do not cut over yet", p.replica.port)

	run(t.Context(), p.primary, "CLIENT KILL TYPE replica", "CLIENT KILL TYPE pubsub") // As its timeouts would.
	cluster.startImport(t, "--from", p.primary.url).expect(1, "Sentinels may watch it")
	cluster.startImport(t, "--from", p.primary.url, "--from-sentinel", sentinel.url).expect(1, "none of its primaries")
	cluster.startImport(t, "--from", p.replica.url, "--from-sentinel", "none", isPrimary).expect(0)
	wantSame(t, contents(t, cluster.redis), contents(t, p.replica.Client))
}

// The old primary still lists its replica, at the very offset that it has itself.
func TestAnImportFailsIfAnOperatorHasReplacedItsSource(t *testing.T) {
	t.Parallel()
	cluster, p := startTarget(t), startPair(t)
	mover := cluster.startImport(t, "--follow", isPrimary, "--from", p.primary.url)
	mover.awaitReports(1)
	p.cut.Store(true)
	run(t.Context(), p.replica, "REPLICAOF NO ONE", "SET late 1")
	must(t, mover.Process.Signal(os.Interrupt))
	mover.awaitReports(2)
	run(t.Context(), p.primary, "SET meanwhile 1")
	mover.expect(1, "do not cut over yet", p.replica.port, "all of this server's writes")
	wantSame(t, contents(t, cluster.redis), contents(t, p.primary.Client))
}

func TestAnImportFailsIfItsSourceIsOrBecomesAReplica(t *testing.T) {
	t.Parallel()
	cluster, p := startTarget(t), startPair(t)
	cluster.startImport(t, "--from", p.replica.url).expect(1, "it is a replica", p.port)
	mover := cluster.startImport(t, "--follow", isPrimary, "--from", p.primary.url)
	mover.awaitReports(1)
	run(t.Context(), p.primary, "FAILOVER TO 127.0.0.1 "+p.replica.port)
	mover.expect(1, "it is a replica", p.replica.port)
}

// SENTINEL FAILOVER asks no other Sentinel. These have not heard of it, since nobody may greet another.
func TestOneSentinelsFailoverOutweighsTheOthers(t *testing.T) {
	t.Parallel()
	cluster, p := startTarget(t), startPair(t)
	run(t.Context(), p.primary, "ACL SETUSER default -publish")
	run(t.Context(), p.replica, "ACL SETUSER default -publish")
	args := []string{"--from", p.primary.url}
	var last source
	for _, way := range []string{p.primary.port, p.primary.port, p.port} {
		last = startSentinel(t, way)
		args = append(args, "--from-sentinel", last.url)
	}
	p.cut.Store(true)
	eventually(t, "the failover starts", func() bool { return last.Do(t.Context(), "SENTINEL", "FAILOVER", "main").Err() == nil })
	last.awaitInfo(t, "address=127.0.0.1:"+p.replica.port)
	run(t.Context(), p.primary, "CLIENT KILL TYPE replica") // As its timeout would.
	cluster.startImport(t, args...).expect(1, "a later failover", last.port)
}

func TestAReplicaThatJoinsByTwoChannelsCountsOnce(t *testing.T) {
	t.Parallel()
	cluster, primary, replica := startTarget(t), startSource(t), startSource(t)
	for _, s := range []source{primary, replica} {
		if s.ConfigSet(t.Context(), "dual-channel-replication-enabled", "yes").Err() != nil {
			t.Skip("this server has no second channel")
		}
	}
	mover := cluster.startImport(t, "--follow", isPrimary, "--from", primary.url)
	mover.awaitReports(1)
	run(t.Context(), primary, "SET early 1", "CONFIG SET rdb-key-save-delay 3000000")
	run(t.Context(), replica, "REPLICAOF 127.0.0.1 "+primary.port)
	replica.awaitInfo(t, "master_link_status:up")
	must(t, mover.Process.Signal(os.Interrupt))
	mover.expect(0)
}

func TestAnImportFailsIfAReplicaWasPromotedBeforeIt(t *testing.T) {
	t.Parallel()
	cluster, p := startTarget(t), startPair(t)
	sentinel := startSentinel(t, p.port)
	awaitFlags := func(flags string) {
		eventually(t, "the replica is flagged "+flags, func() bool {
			return strings.Contains(sentinel.Do(t.Context(), "SENTINEL", "REPLICAS", "main").String(), flags)
		})
	}
	awaitFlags("flags:slave ")
	run(t.Context(), p.replica, "REPLICAOF NO ONE", "SET late 1", "ACL SETUSER default -slaveof -replicaof") // So that Sentinel cannot undo it.
	run(t.Context(), p.primary, "CLIENT KILL TYPE replica")
	args := []string{"--from", p.primary.url, "--from-sentinel", sentinel.url}
	cluster.startImport(t, args...).expect(1, "does not follow it", p.replica.port, "SENTINEL RESET")

	run(t.Context(), p.replica, "SHUTDOWN NOSAVE") // Sentinel cannot tell that from a cut.
	awaitFlags("disconnected")
	cluster.startImport(t, args...).expect(1, "cannot reach the replica", p.replica.port, isPrimary)
	cluster.startImport(t, append(args, isPrimary)...).expect(0)
}

// A replaced primary looks like any other, whether it has restarted, has writers, or has kept a replica.
func TestALoneSourceNeedsSentinelsOrTheOperatorsWord(t *testing.T) {
	t.Parallel()
	cluster, written := startTarget(t), startSource(t)
	run(t.Context(), written, "SET early 1")
	for _, from := range []source{startSource(t), written, startPair(t).primary} {
		for _, flags := range [][]string{nil, {"--from-sentinel", "none"}, {"--follow"}} {
			cluster.startImport(t, append(flags, "--from", from.url)...).expect(1, "nothing can confirm", isPrimary)
		}
	}
	wantSame(t, contents(t, cluster.redis), nil)
}

func TestATakeoverOfEveryPrimaryIsNoticed(t *testing.T) {
	t.Parallel()
	cluster, nodes := startTarget(t), startSourceCluster(t, 1)
	run(t.Context(), nodes[2], "SHUTDOWN NOSAVE") // The others cannot tell that from a cut and a takeover.
	nodes[0].awaitInfo(t, "connected_slaves:0")
	cluster.startImport(t, "--from", nodes[1].url).expect(1, "may have taken over", nodes[0].port, isPrimary)
	cluster.startImport(t, "--from", nodes[1].url, isPrimary).expect(0)
}

func TestAnImportNeverPassesForAReplicaThatHasAWrite(t *testing.T) {
	t.Parallel()
	cluster, p, ctx := startTarget(t), startPair(t), t.Context()
	mover := cluster.startImport(t, "--follow", isPrimary, "--from", p.primary.url)
	mover.awaitReports(1)
	must(t, p.replica.process.Signal(syscall.SIGSTOP))
	writer := p.primary.Conn()
	defer writer.Close()
	must(t, writer.Set(ctx, "late", 1, 0).Err())
	eventually(t, "the import has the write", func() bool { return cluster.redis.Exists(ctx, "late").Val() == 1 })
	if replicas, err := writer.Wait(ctx, 1, time.Second).Result(); replicas != 0 || err != nil {
		t.Errorf("WAIT counted %d replicas: %v", replicas, err)
	}
	run(ctx, p.primary, "FAILOVER")
	mover.awaitReports(2)
	must(t, p.replica.process.Signal(syscall.SIGCONT))
	mover.expect(1, "it is a replica", p.replica.port)
	eventually(t, "the replica takes writes", func() bool { return p.replica.Set(ctx, "later", 1, 0).Err() == nil })
}

// startGuardedPair returns a source that takes writes only while it has a replica, and an import that follows it.
func startGuardedPair(t *testing.T, cluster target, setUp ...string) (pair, importRun) {
	p := startPair(t)
	run(t.Context(), p.primary, append([]string{"CONFIG SET min-replicas-to-write 1 min-replicas-max-lag 600"}, setUp...)...)
	return p, cluster.startFollowing(t, p.primary)
}

func TestAnImportHangsUpWhileItsSourceLacksReplicas(t *testing.T) {
	t.Parallel()
	for _, rights := range []string{"+config", "-config"} {
		cluster, ctx := startTarget(t), t.Context()
		p, mover := startGuardedPair(t, cluster, "ACL SETUSER default "+rights)
		run(ctx, p.replica, "REPLICAOF NO ONE")
		eventually(t, "the source refuses writes", func() bool { return redis.HasErrorPrefix(p.primary.Incr(ctx, "count").Err(), "NOREPLICAS") })
		cluster.startImport(t, isPrimary, "--from", p.primary.url).expect(1, "too few replicas")
		run(ctx, p.replica, "REPLICAOF 127.0.0.1 "+p.port)
		eventually(t, "the source takes writes", func() bool { return p.primary.Incr(ctx, "count").Err() == nil })
		mover.interrupt().expect(0)
		wantSame(t, contents(t, cluster.redis), contents(t, p.primary.Client))
	}
}

func TestAPausedImportDoesNotCountAsAConnectedReplica(t *testing.T) {
	t.Parallel()
	bug := knownbug.Limit(t, "import-counts-as-a-connected-replica", "took a write with no replica")
	p, mover := startGuardedPair(t, startTarget(t))
	mover.pause()
	run(t.Context(), p.replica, "REPLICAOF NO ONE")
	eventually(t, "the replica has left", func() bool { return !strings.Contains(p.primary.Info(t.Context()).Val(), "port="+p.replica.port) })
	writer := p.primary.Conn()
	defer writer.Close()
	if writer.Set(t.Context(), "key", 1, 0).Err() == nil {
		bug.Error("the source took a write with no replica")
		if replicas := writer.Wait(t.Context(), 1, time.Millisecond).Val(); replicas != 0 {
			t.Errorf("WAIT counted %d replicas", replicas)
		}
	}
}

func TestACutOverFailsWhileTheSourceIsWritten(t *testing.T) {
	t.Parallel()
	for command, code := range map[string]int{"SET late 1": 1, "DEL early": 1, "UNLINK lasting": 1, "DEL persisted": 1, "GET due": 0, "HDEL hash a": 1} {
		t.Run(command, func(t *testing.T) {
			cluster, p := startTarget(t), startPair(t)
			mover := cluster.startImport(t, "--follow", isPrimary, "--from", p.primary.url)
			mover.awaitReports(1)
			run(t.Context(), p.primary, "SET lasting 1 EX 9000", "SET persisted 1 PX 900", "PERSIST persisted", "HSET hash a 1 b 2")
			run(t.Context(), p.replica, "REPLICAOF NO ONE") // So that the last check waits.
			// The pause holds the expiry back until that check.
			run(t.Context(), p.primary, "MULTI", "SET due 1", "PEXPIRE due 100", "CLIENT PAUSE 120000 WRITE", "EXEC")
			must(t, mover.Process.Signal(os.Interrupt))
			mover.awaitReports(2)
			run(t.Context(), p.primary, "CLIENT UNPAUSE", command)
			run(t.Context(), p.replica, "REPLICAOF 127.0.0.1 "+p.port)
			mover.expect(code, map[int]string{0: "STILL BEING WRITTEN", 1: "still being written"}[code])
		})
	}
}
