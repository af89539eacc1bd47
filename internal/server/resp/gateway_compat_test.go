//go:build compat

package resp

import (
	"bufio"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/fair"
)

func TestStockClientsThroughGateways(t *testing.T) {
	t.Parallel()
	fair.RunShared(t, func(t *testing.T) {
		cluster := devclustertest.Start(t, devcluster.Options{Nodes: 6, Regions: 2, Shards: testShards, GatewaysPerRegion: 1})
		near, far := cluster.Gateways[0].RESP, cluster.Gateways[1].RESP
		driveStockClients(t, []string{near, far})
		t.Run("go-redis", func(t *testing.T) { exerciseGoRedis(t, far) })
		t.Run("the same replies as a node", func(t *testing.T) {
			commands := randomCommands(1, 1000)
			want := newFake().connect(t).pipeline(commands...)
			for i, got := range dial(t, far).pipeline(commands...) {
				if got != want[i] {
					t.Fatalf("after %q\n got %s\nwant %s", commands[max(0, i-10):i+1], got, want[i])
				}
			}
		})
	})
}

// buildClient compiles a module of testdata, and returns the program's path. Call it before t.Parallel:
// with an empty cache the compiler takes every processor, and would starve the other tests' clusters.
func buildClient(t *testing.T, module string) string {
	program := filepath.Join(t.TempDir(), module)
	runTool(t, "", "go", "-C", module, "build", "-o", program, ".")
	return program
}

// count runs a program that prints a line for each round, and returns their number so far.
func count(t *testing.T, argv ...string) (rounds *atomic.Int64, stop func()) {
	cmd, problems := exec.CommandContext(t.Context(), argv[0], argv[1:]...), new(strings.Builder)
	cmd.Dir, cmd.Stderr, rounds = "testdata", problems, new(atomic.Int64)
	input, _ := cmd.StdinPipe() // These fail only if they are set twice.
	output, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	running.Go(func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			rounds.Add(1)
		}
		if err := cmd.Wait(); err != nil {
			t.Errorf("%v: %v\n%s", argv, err, problems)
		}
	})
	return rounds, func() {
		_ = input.Close()
		running.Wait()
	}
}

// countCalls is count for a function, which reports whether it may go on.
func countCalls(round func(number int64) bool) (rounds *atomic.Int64, stop func()) {
	var done atomic.Bool
	var running sync.WaitGroup
	rounds = new(atomic.Int64)
	running.Go(func() {
		for !done.Load() && round(rounds.Load()) {
			rounds.Add(1)
		}
	})
	return rounds, func() {
		done.Store(true)
		running.Wait()
	}
}

func countWithGoRedis(t *testing.T, addr string) (rounds *atomic.Int64, stop func()) {
	client, ctx := redis.NewClient(&redis.Options{Addr: addr}), t.Context()
	t.Cleanup(func() { _ = client.Close() })
	return countCalls(func(round int64) bool {
		key, want := fmt.Sprint("go-", round%testShards), round/testShards+1
		sum, err := client.Incr(ctx, key).Result()
		if seen := client.Get(ctx, key).Val(); sum != want || seen != fmt.Sprint(want) {
			t.Errorf("go-redis counted %d, %v, and read %q; want %d", sum, err, seen, want)
			return false
		}
		return true
	})
}

// keeper takes what count returns.
type keeper func(rounds *atomic.Int64, stop func())

// killEachNode starts some clients of a gateway, and kills each node in turn: whichever the gateway reads from or writes
// through, and the primary. Every client must make so many rounds before and after each death.
func killEachNode(t *testing.T, least int64, start func(addr string, keep keeper)) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: testShards, GatewaysPerRegion: 1})
	addr := cluster.Gateways[0].RESP
	var counters []*atomic.Int64
	var stops []func()
	keep := func(rounds *atomic.Int64, stop func()) {
		counters, stops = append(counters, rounds), append(stops, stop)
	}
	defer func() {
		for _, stop := range stops {
			stop()
		}
	}()
	start(addr, keep)
	awaitRounds := func() {
		for i, rounds := range counters {
			before := rounds.Load()
			eventually(t, fmt.Sprintf("client %d counted on", i+1), func() bool { return rounds.Load() >= before+least || t.Failed() })
		}
	}
	for _, n := range cluster.Nodes {
		awaitRounds()
		n.Kill()
		awaitRounds()
		if err := n.Restart(); err != nil {
			t.Fatal(err)
		}
		devclustertest.WaitReady(t, cluster)
	}
}

func TestStockClientsNoticeNoNodesDeath(t *testing.T) {
	redsync, valkeygo := buildClient(t, "redsync"), buildClient(t, "valkeygo")
	t.Parallel()
	killEachNode(t, testShards+1, func(addr string, keep keeper) {
		keep(count(t, *python, "counting.py", portOf(addr)))
		keep(count(t, "node", "counting.js", portOf(addr)))
		keep(countWithGoRedis(t, addr))
		keep(count(t, *python, "locking.py", portOf(addr)))
		keep(count(t, "node", "locking.js", portOf(addr)))
		keep(count(t, *python, "caching.py", portOf(addr)))
		keep(count(t, "node", "caching.js", portOf(addr)))
		keep(count(t, redsync, portOf(addr)))
		keep(count(t, valkeygo, portOf(addr)))
		keep(count(t, "node", "sockets.js", portOf(addr)))
	})
}

func TestJobQueuesNoticeNoNodesDeath(t *testing.T) {
	asynq := buildClient(t, "asynq")
	t.Parallel()
	killEachNode(t, 3, func(addr string, keep keeper) {
		keep(count(t, *jobsPython, "celery_jobs.py", portOf(addr)))
		keep(count(t, *jobsPython, "rq_jobs.py", portOf(addr)))
		keep(count(t, "node", "bull_jobs.js", portOf(addr)))
		keep(count(t, asynq, portOf(addr)))
	})
}
