//go:build compat

package migrate_test

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/wait"
)

var program = flag.String("server", "valkey-server", "the Redis or Valkey to import from")

const isPrimary = "--from-is-primary"

var eventually = wait.Poll{Every: 20 * time.Millisecond, For: 2 * time.Minute}.Until

func freePort(t testing.TB) string {
	_, port, _ := net.SplitHostPort(devclustertest.FreeAddr(t))
	return port
}

type source struct {
	*redis.Client
	port, url string
	process   *os.Process
}

func startSource(t testing.TB, settings ...string) source {
	port := freePort(t)
	usual := []string{"--bind", "127.0.0.1", "--port", port, "--save", "", "--dir", t.TempDir(), "--repl-diskless-sync-delay", "0", "--repl-backlog-size", "256mb"}
	return startServer(t, port, append(usual, settings...)...)
}

func startServer(t testing.TB, port string, args ...string) source {
	cmd := exec.CommandContext(t.Context(), *program, args...)
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // The test's context has killed it.
	eventually(t, "the source listens", func() bool {
		socket, err := net.Dial("tcp", "127.0.0.1:"+port)
		return err == nil && socket.Close() == nil
	})
	client := redis.NewClient(&redis.Options{Addr: "127.0.0.1:" + port, ReadTimeout: time.Minute})
	t.Cleanup(func() { _ = client.Close() })
	return source{client, port, "redis://127.0.0.1:" + port, cmd.Process}
}

// run sends commands together. Some are meant to fail.
func run(ctx context.Context, client redis.UniversalClient, commands ...string) {
	_, _ = client.Pipelined(ctx, func(pipe redis.Pipeliner) error {
		for _, command := range commands {
			var words []any
			for word := range strings.FieldsSeq(command) {
				words = append(words, word)
			}
			pipe.Do(ctx, words...)
		}
		return nil
	})
}

// repeat runs a call in Lua for each i from 1 to n.
func (s source) repeat(t testing.TB, n int, call string) {
	must(t, s.Eval(t.Context(), fmt.Sprintf("for i = 1, %d do redis.call(%s) end return 1", n, call), nil).Err())
}

// In these, K is a key and N a number.
var templates = strings.Split(`SET K N,SET K N EX 90N,SET K N KEEPTTL,SET K N NX,SET K N PX 1,SETEX K 90N N,MSET K N K N,GETSET K N,GETDEL K,DEL K K,INCR K,DECRBY K N,`+
	`INCRBYFLOAT K 0.N,APPEND K N,SETRANGE K N x,EXPIRE K 90N,PEXPIRE K 2,PERSIST K,RENAME K K,COPY K K,HSET K N N N N,HDEL K N,HINCRBY K N N,HINCRBYFLOAT K N 0.N,`+
	`HEXPIRE K 90N FIELDS 2 N N,HPEXPIRE K 1N FIELDS 1 N,HPERSIST K FIELDS 1 N,HSETEX K EX 90N FIELDS 1 N N,HSETEX K FNX PX 2N FIELDS 1 N N,HGETEX K EX 80N FIELDS 1 N,`+
	`SADD K N N N,SREM K N,SPOP K,SMOVE K K N,SUNIONSTORE K K K,ZADD K N.N N N N,ZADD K GT N N,ZINCRBY K 0.N N,ZPOPMIN K,ZREMRANGEBYRANK K 0 -4,ZUNIONSTORE K 2 K K,GEOADD K N N N,PUBLISH K N,`+
	`LPUSH K N N,RPUSH K N N N,LPOP K,RPOP K 2,LMOVE K K LEFT RIGHT,RPOPLPUSH K K,LREM K 0 N,LSET K 1 N,LINSERT K AFTER N N,LTRIM K 1 -1,LMPOP 2 K K LEFT count 2,`+
	`XADD K * f N,XADD K maxlen ~ N * N N,XGROUP CREATE K g 0 MKSTREAM,XREADGROUP GROUP g cN count 2 STREAMS K >,XAUTOCLAIM K g cN 0 0 count 1,XTRIM K maxlen N,XGROUP delconsumer K g cN`, ",")

// churn writes at random until stop is called.
func churn(t testing.TB, client redis.UniversalClient) (stop func()) {
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	running.Go(func() {
		for random := rand.New(rand.NewPCG(1, 2)); ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			commands := make([]string, 20)
			for i := range commands {
				name, rest, _ := strings.Cut(templates[random.IntN(len(templates))], " ")
				tag := random.IntN(200)
				for word := range strings.FieldsSeq(rest) {
					if word == "K" {
						word = fmt.Sprintf("{%d}%d", tag, random.IntN(3))
					} else if word != "NX" && word != "FNX" {
						word = strings.ReplaceAll(word, "N", fmt.Sprint(random.IntN(9)))
					}
					name += " " + word
				}
				commands[i] = name
			}
			run(t.Context(), client, commands...)
		}
	})
	return func() { cancel(); running.Wait() }
}

type content struct {
	value     string
	expiresAt time.Time
}

// contents reads every key as a user would. After a small hash it notes whether each field has a lifetime.
func contents(t *testing.T, servers ...*redis.Client) map[string]content {
	ctx, all := t.Context(), map[string]content{}
	for _, c := range servers {
		keys := c.Scan(ctx, 0, "", 1000).Iterator()
		for key := range keys.Vals(ctx) {
			var held content
			switch held.value = c.Type(ctx, key).Val(); held.value {
			case "string":
				held.value += c.Get(ctx, key).Val()
			case "hash":
				fields := c.HGetAll(ctx, key).Val()
				held.value += fmt.Sprint(fields)
				if names := slices.Sorted(maps.Keys(fields)); len(names) < 100 {
					for _, left := range c.HTTL(ctx, key, names...).Val() {
						held.value += fmt.Sprint(" ", left > 0)
					}
				}
			case "set":
				held.value += fmt.Sprint(c.SMembersMap(ctx, key).Val())
			case "list":
				held.value += fmt.Sprint(c.LRange(ctx, key, 0, -1).Val())
			case "stream":
				held.value += fmt.Sprint(c.XRange(ctx, key, "-", "+").Val(), c.XPending(ctx, key, "g").Val())
			case "zset":
				held.value += fmt.Sprint(c.ZRangeWithScores(ctx, key, 0, -1).Val())
			}
			if left := c.PTTL(ctx, key).Val(); left > 0 {
				held.expiresAt = time.Now().Add(left)
			}
			all[key] = held
		}
		must(t, keys.Err())
	}
	return all
}

func wantSame(t *testing.T, got, want map[string]content) {
	t.Helper()
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(got)), maps.Keys(want)) {
		if got[key].value != want[key].value || got[key].expiresAt.Sub(want[key].expiresAt).Abs() > time.Minute {
			t.Fatalf("%s is %.200s, and should be %.200s", key, fmt.Sprint(got[key]), fmt.Sprint(want[key]))
		}
	}
}

// awaitReports waits for further lines that show the lag.
func (r importRun) awaitReports(more int) {
	want := strings.Count(r.output(), "following: lag") + more
	eventually(r.t, "the import follows", func() bool {
		if strings.Contains(r.output(), "cascade:") {
			r.t.Fatal(r.output())
		}
		return strings.Count(r.output(), "following: lag") >= want
	})
}

// pause returns once the import stands still, since the signal takes a while to reach every thread.
func (r importRun) pause() {
	must(r.t, r.Process.Signal(syscall.SIGSTOP))
	var state syscall.WaitStatus
	_, err := syscall.Wait4(r.Process.Pid, &state, syscall.WUNTRACED, nil)
	if must(r.t, err); !state.Stopped() {
		r.t.Fatalf("the import has ended:\n%s", r.output())
	}
}

// selfSigned returns a file with a key, and a certificate that serves as its own authority.
func selfSigned(t *testing.T) string {
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), NotBefore: time.Now().Add(-time.Hour), IPAddresses: []net.IP{{127, 0, 0, 1}}, IsCA: true, BasicConstraintsValid: true}
	template.Subject.CommonName = "source"
	certificate, err := x509.CreateCertificate(rand.NewChaCha8([32]byte{}), template, template, public, private)
	must(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	must(t, err)
	path := filepath.Join(t.TempDir(), "source.pem")
	must(t, os.WriteFile(path, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
	return path
}

func TestFollowingAServerWithTLSAndAPassword(t *testing.T) {
	t.Parallel()
	cluster, ctx, identity, tlsPort := startTarget(t), t.Context(), selfSigned(t), freePort(t)
	from := startSource(t, "--tls-port", tlsPort, "--tls-cert-file", identity, "--tls-key-file", identity, "--tls-ca-cert-file", identity)
	run(ctx, from, "ACL SETUSER mover on >secret ~* +psync +replconf +role +info +select +command +type +dump +pttl +time +multi +exec")
	from.repeat(t, 20_000, `"ZADD", "large", i / 7, i`)
	from.repeat(t, 20_000, `"LPUSH", "queue", i`)
	from.repeat(t, 2000, `"XADD", "events", i, "n", i % 7 == 0 and "seven" or i, "f" .. i % 50, ""`)
	run(ctx, from, "XDEL events 5 700", "XGROUP CREATE events g 0", "XREADGROUP GROUP g first COUNT 900 STREAMS events >")
	from.repeat(t, 3, `"HSET", "wide", i, string.rep("x", 2^20)`)
	stop := churn(t, from)
	mover := cluster.startImport(t, "--follow", isPrimary, "--from", "rediss://mover:secret@127.0.0.1:"+tlsPort, "--from-ca", identity, "--from-cert", identity, "--from-key", identity)
	mover.awaitReports(1)
	run(ctx, from, "CLIENT KILL USER mover")
	mover.awaitReports(1)

	// These expire in Cascade before it hears that they live on.
	run(ctx, from, "HSET revived a 1", "PEXPIRE revived 2000", "SET counted 5 PX 2000", "SET copied 1")
	eventually(t, "they are copied", func() bool { return cluster.redis.Exists(ctx, "copied").Val() == 1 })
	run(ctx, from, "SET settled 1") // A round's keys arrive in any order, but all before those of the next.
	eventually(t, "their round has ended", func() bool { return cluster.redis.Exists(ctx, "settled").Val() == 1 })
	mover.pause()
	run(ctx, from, "HSET revived b 2", "PERSIST revived", "INCR counted", "EXPIRE counted 900")
	eventually(t, "they have expired", func() bool { return cluster.redis.Exists(ctx, "revived", "counted").Val() == 0 })
	must(t, mover.Process.Signal(syscall.SIGCONT))
	run(ctx, from, "RPOPLPUSH queue active", "LMOVE queue active LEFT LEFT", "RPOPLPUSH queue queue", "BRPOP queue 1")
	run(ctx, from, "XREADGROUP GROUP g second COUNT 9 STREAMS events >", "XACK events g 1 3", "XCLAIM events g second 0 4", "XADD events MAXLEN 1500 * n last", "XAUTOCLAIM events g third 0 0")
	mover.awaitReports(2)

	stop()
	must(t, mover.Process.Signal(os.Interrupt))
	mover.expect(0, "later changes")
	wantSame(t, contents(t, cluster.redis), contents(t, from.Client))
	cluster.startImport(t, "--from", "redis://mover:wrong@127.0.0.1:"+from.port).expect(1, "WRONGPASS")
	cluster.startImport(t, "--from", "rediss://127.0.0.1:"+tlsPort).expect(1, "certificate")
}

func TestFollowingNamesWhatItLeavesOut(t *testing.T) {
	t.Parallel()
	cluster, ctx, from := startTarget(t), t.Context(), startSource(t, "--repl-diskless-sync", "no")
	run(ctx, from, "SET grows 1", "SADD set a", "SET leaves 1", "SETRANGE huge 2000000 x")
	run(ctx, cluster.redis, "SET counter 41", "HSET profile earlier 1")
	mover := cluster.startImport(t, "--follow", isPrimary, "--from", from.url)
	mover.awaitReports(1)
	long := strings.Repeat("x", 1025)
	run(ctx, from, "SETRANGE grows 2000000 x", "SADD set "+strings.Repeat("x", 64<<10+1), "SET "+long+" 1", "RPUSH list a", "MOVE leaves 2", "SELECT 1", "SET elsewhere 1", "SET comes 1", "MOVE comes 0", "SELECT 0")
	run(ctx, from, "INCR counter", "HSET profile a 1") // They must not build on what Cascade held before.
	must(t, mover.Process.Signal(os.Interrupt))
	mover.expect(1, "keys were left out", `"huge": its value has 2000001 bytes`, `"grows": its value`, `"set": a member's name`, `x": its name`, `"leaves": it is in database 2`, `"elsewhere": it is in database 1`)
	wantSame(t, contents(t, cluster.redis), map[string]content{"comes": {value: "string1"}, "list": {value: "list[a]"}, "counter": {value: "string1"}, "profile": {value: "hashmap[a:1] false"}})

	mover = cluster.startImport(t, "--follow", isPrimary, "--from", from.url+"/2")
	mover.awaitReports(1)
	run(ctx, from, "FLUSHALL")
	mover.expect(1, "it ran FLUSHALL")
	must(t, cluster.redis.Get(ctx, "leaves").Err())
}

// startSourceCluster returns two primaries, and then replicas of the first.
func startSourceCluster(t *testing.T, replicas int) (nodes []source) {
	ctx := t.Context()
	for i := range 2 + replicas {
		bus := freePort(t)
		node := startSource(t, "--cluster-enabled", "yes", "--cluster-port", bus)
		if i < 2 {
			run(ctx, node, fmt.Sprint("CLUSTER SET-CONFIG-EPOCH ", i+1), fmt.Sprint("CLUSTER ADDSLOTSRANGE ", i*8192, i*8192+8191))
		}
		for _, other := range nodes {
			run(ctx, other, "CLUSTER MEET 127.0.0.1 "+node.port+" "+bus)
		}
		nodes = append(nodes, node)
	}
	for _, node := range nodes {
		eventually(t, "the source's cluster is up", func() bool { return strings.Contains(node.ClusterInfo(ctx).Val(), "cluster_state:ok") })
	}
	for _, node := range nodes[2:] {
		must(t, node.ClusterReplicate(ctx, nodes[0].ClusterMyID(ctx).Val()).Err())
		node.awaitInfo(t, "master_link_status:up")
	}
	for _, node := range nodes {
		eventually(t, "all know the replicas", func() bool {
			return strings.Count(node.ClusterNodes(ctx).Val(), "slave "+nodes[0].ClusterMyID(ctx).Val()) == replicas
		})
	}
	return nodes
}

func clusterClient(t *testing.T, node source) *redis.ClusterClient {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{node.Options().Addr}, ReadTimeout: time.Minute})
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestFollowingACluster(t *testing.T) {
	t.Parallel()
	cluster, ctx, nodes := startTarget(t), t.Context(), startSourceCluster(t, 0)
	stop := churn(t, clusterClient(t, nodes[0]))
	mover := cluster.startImport(t, "--follow", "--from", nodes[0].url)
	mover.awaitReports(2)
	stop()
	must(t, mover.Process.Signal(os.Interrupt))
	mover.expect(0)
	wantSame(t, contents(t, cluster.redis), contents(t, nodes[0].Client, nodes[1].Client))
	cluster.startImport(t, "--from", nodes[1].url).expect(0, fmt.Sprintf("imported and checked %d keys", cluster.redis.DBSize(ctx).Val()))

	run(ctx, nodes[0], "CLUSTER SETSLOT 1 MIGRATING "+nodes[1].ClusterMyID(ctx).Val())
	cluster.startImport(t, "--from", nodes[1].url).expect(1, "its slots are moving")
}

func BenchmarkImport(b *testing.B) {
	for _, c := range []struct {
		name string
		n    int
		call string
	}{
		{"1000 strings", 1000, `"SET", i, string.rep(redis.sha1hex(i), 2)`},
		{"a million strings", 1e6, `"SET", i, string.rep(redis.sha1hex(i), 2)`},
		{"100000 hashes of 10", 1e6, `"HSET", i % 100000, i, redis.sha1hex(i)`},
		{"a sorted set of a million", 1e6, `"ZADD", "large", i / 7, i`},
	} {
		b.Run(c.name, func(b *testing.B) {
			cluster, from, replica := startTarget(b), startSource(b), startSource(b)
			from.repeat(b, c.n, c.call)
			for b.Loop() {
				cluster.startImport(b, isPrimary, "--from", from.url).expect(0)
			}
			began := time.Now()
			run(b.Context(), replica, "REPLICAOF 127.0.0.1 "+from.port)
			eventually(b, "the replica has loaded", func() bool { return strings.Contains(replica.Info(b.Context()).Val(), "master_link_status:up") })
			b.ReportMetric(time.Since(began).Seconds(), "s/replica")
		})
	}
}
