//go:build compat

package resp

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/fair"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/wire"
)

// These tests need redis-cli, redis-benchmark, valkey-server, valkey-benchmark, Debian's
// python3-redis, python3-django-redis, php-cli and php-redis, and Node with `npm ci` run in testdata and in examples/node.
// A missing tool fails them.

var python = flag.String("python", "/usr/bin/python3", "a Python that has redis-py")

var jobsPython = flag.String("jobs-python", filepath.Join(cacheFolder(), "cascade/job-queues/bin/python"), "a Python that has Celery and RQ, as .ci/run installs one")

func cacheFolder() string {
	return cmp.Or(os.Getenv("XDG_CACHE_HOME"), filepath.Join(os.Getenv("HOME"), ".cache"))
}

func runTool(t *testing.T, input string, argv ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Dir, cmd.Stdin = "testdata", strings.NewReader(input)
	out, err := cmd.CombinedOutput()
	if err != nil {
		judge := testing.TB(t)
		if strings.Contains(string(out), "its disk hangs") { // A refusal has ended the tool.
			judge = fair.Timed(t)
		}
		judge.Fatalf("%v: %v\n%s", argv, err, out)
	}
	return string(out)
}

func portOf(addr string) string {
	_, port, _ := net.SplitHostPort(addr)
	return port
}

func TestStockClients(t *testing.T) {
	t.Parallel()
	fair.RunShared(t, func(t *testing.T) { driveStockClients(t, startCluster(t)) })
}

// driveStockClients takes the addresses of at least two nodes or gateways.
func driveStockClients(t *testing.T, addrs []string) {
	port, other := portOf(addrs[0]), portOf(addrs[len(addrs)-1])
	t.Run("redis-cli", func(t *testing.T) {
		for _, version := range []string{"-2", "-3"} {
			got := runTool(t, "SET cli 1\nINCR cli\nGET cli\nDEL cli\n", "redis-cli", version, "-p", port)
			if got != "OK\n2\n2\n1\n" {
				t.Errorf("redis-cli %s printed %q", version, got)
			}
		}
	})
	t.Run("redis-cli --pipe", func(t *testing.T) {
		for key, first := range map[string]string{"piped": "PING", "sharded": "CS.ORDER SHARD"} {
			var input strings.Builder
			input.WriteString(first + "\r\n")
			for i := range 25000 {
				input.WriteString(encode("SET", fmt.Sprint(key, ":", i), "v") + encode("INCR", key))
			}
			if got := runTool(t, input.String(), "redis-cli", "-p", port, "--pipe"); !strings.Contains(got, "errors: 0, replies: 50001") {
				t.Errorf("after %s, redis-cli printed %q", first, got)
			}
			dial(t, addrs[1]).play(fmt.Sprintf(`MGET %s %[1]s:24999 => ['25000' 'v']`, key))
		}
	})
	t.Run("redis-benchmark", func(t *testing.T) {
		got := runTool(t, "", "redis-benchmark", "-p", port, "-t", "ping,set,get,incr,mset,lpush,rpush,lpop,rpop,sadd,hset,spop,zadd,zpopmin,lrange_100", "-n", "1600", "-P", "16", "-c", "10", "--csv")
		if strings.Count(got, "\n") != 18 || strings.Contains(got, "WARN") {
			t.Errorf("redis-benchmark printed %s", got)
		}
	})
	t.Run("python3-redis", func(t *testing.T) { runTool(t, "", *python, "clients.py", port, other) })
	t.Run("ioredis and node-redis", func(t *testing.T) { runTool(t, "", "node", "clients.js", port, other) })
	t.Run("the examples", func(t *testing.T) {
		const inbox = "profile: {'name': 'Ada', 'city': 'London'}\nsettings: ['dark', None]\nfrom a blocked user: False\n" +
			"inbox: 100 ['120 bob: hello', '119 bob: hello'] ['21 bob: hello']\nunread: 3\nafter deletion: 0\n"
		if got := runTool(t, "", *python, "../../../../examples/python/inbox.py", addrs[0]); got != inbox {
			t.Errorf("inbox.py printed %q", got)
		}
		for program, example := range map[string]string{*python: "python/rename.py", "node": "node/rename.js"} {
			if got := runTool(t, "", program, "../../../../examples/"+example, addrs[0], addrs[len(addrs)-1]); got != "Ada\nGrace\n" {
				t.Errorf("%s printed %q", example, got)
			}
		}
	})
}

// unreachable is a Router that reaches no node.
type unreachable struct{}

func (unreachable) Do(context.Context, *wire.Request, route.Plan) route.Result {
	return route.Result{Err: &route.Error{Refusal: *wire.Refuse(wire.Unavailable, "no answer")}}
}

func TestTheClusterClientOfPHPThrowsWhileAShardIsDown(t *testing.T) {
	t.Parallel()
	f := newFake()
	f.ownCopy = wire.Stale
	runTool(t, "", "php", "outage.php", f.serveCluster(t, Options{Router: unreachable{}}), "k")
}

func TestPHPThrowsForAWriteThatMayHaveCommitted(t *testing.T) {
	t.Parallel()
	f := newFake()
	var sent atomic.Int32
	f.locked(func() {
		f.intercept = func(*wire.Request) *wire.Refusal {
			sent.Add(1)
			return wire.Refuse(wire.Unknown, "no answer")
		}
	})
	const script = `$cluster = new RedisCluster(null, [$argv[1]], 20, 20);
		try { echo json_encode($cluster->setnx($argv[2], "v")); } catch (RedisClusterException) { echo "threw"; }`
	if got := runTool(t, "", "php", "-r", script, f.serveCluster(t, Options{}), "k"); got != "threw" || sent.Load() != 1 {
		t.Errorf("setnx gave %s, and was sent %d times", got, sent.Load())
	}
}

func TestPHPThrowsForAFailedReadOfSeveralKeys(t *testing.T) {
	t.Parallel()
	bug, f := knownbug.Limit(t, "phpredis-mget-hides-an-error", "gave false"), newFake()
	_, addr := f.serve(t, Options{Gateway: true, Router: stranger{f}})
	const script = `$db = new Redis(); $db->connect("127.0.0.1", (int)$argv[1], 20);
		try { echo json_encode($db->mget(["a"])); } catch (RedisException) { echo "threw"; }`
	if got := runTool(t, "", "php", "-r", script, portOf(addr)); got != "threw" {
		bug.Errorf("mget gave %s", got)
	}
}

func startValkey(t testing.TB) string {
	addr := devclustertest.FreeAddr(t)
	cmd := exec.CommandContext(t.Context(), "valkey-server", "--bind", "127.0.0.1", "--port", portOf(addr), "--save", "", "--dir", t.TempDir())
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() }) // The test's context has killed it.
	eventually(t, "Valkey listens", func() bool {
		socket, err := net.Dial("tcp", addr)
		return err == nil && socket.Close() == nil
	})
	return addr
}

func TestSameRepliesAsValkey(t *testing.T) {
	t.Parallel()
	addrs, valkeyAddr := startCluster(t), startValkey(t)
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			cascade, valkey := dial(t, addrs[int(seed)%len(addrs)]), dial(t, valkeyAddr)
			cascade.do("HELLO %d", 2+seed%2)
			valkey.do("HELLO %d", 2+seed%2)
			commands := randomCommands(seed, 2000)
			want := valkey.pipeline(commands...)
			for i, got := range cascade.pipeline(commands...) {
				if got != want[i] {
					t.Fatalf("after %q\n got %s\nwant %s", commands[max(0, i-10):i+1], got, want[i])
				}
			}
		})
	}
}

// A server sends most commands on strings as ops. Here the engine runs them, as it does for the Go client, and APPEND is among them.
func TestTheEngineGivesTheSameRepliesAsValkey(t *testing.T) {
	t.Parallel()
	addrs, valkeyAddr := startCluster(t), startValkey(t)
	position := regexp.MustCompile(`^\[(.*) :\d+ :\d+\]$`)
	for seed := range uint64(4) {
		cascade, valkey := dial(t, addrs[int(seed)%len(addrs)]), dial(t, valkeyAddr)
		cascade.do("HELLO %d", 2+seed%2)
		valkey.do("HELLO %d", 2+seed%2)
		commands := withAppends(randomCommands(seed, 1000))
		want, sent := valkey.pipeline(commands...), throughTheEngine(commands)
		for i, got := range cascade.pipeline(sent...) {
			if sent[i] != commands[i] {
				got = position.ReplaceAllString(got, "$1")
			}
			if got != want[i] {
				t.Fatalf("after %q\n got %s\nwant %s", sent[max(0, i-10):i+1], got, want[i])
			}
		}
	}
}

// withAppends turns some of the commands into APPENDs, and gives those sets to meet.
func withAppends(commands []string) []string {
	for i, line := range commands {
		if rest, ok := strings.CutPrefix(line, "SET "); ok && len(strings.Fields(rest)) == 2 {
			commands[i] = "APPEND " + rest
		} else if rest, ok := strings.CutPrefix(line, "ECHO "); ok && i > 0 && strings.Contains(commands[i-1], "{") {
			commands[i] = "SADD " + strings.Fields(commands[i-1])[1] + " " + rest
		}
	}
	return commands
}

// throughTheEngine puts CS.READ or CS.WRITE before each command that is outside MULTI, and has keys of one tag.
func throughTheEngine(commands []string) []string {
	sent, queuing := slices.Clone(commands), false
	for i, line := range commands {
		words := strings.Fields(line)
		switch row := command.Named([]byte(words[0])); {
		case words[0] == "MULTI", words[0] == "EXEC", words[0] == "DISCARD":
			queuing = words[0] == "MULTI"
		case queuing, row == nil:
		case row.Has(command.Writes):
			sent[i] = "CS.WRITE " + words[1] + " DO " + line
		case row.Keys == command.OneKey:
			sent[i] = "CS.READ " + words[1] + " DO " + line
		}
	}
	return sent
}
