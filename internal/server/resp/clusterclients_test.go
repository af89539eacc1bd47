//go:build compat

package resp

import (
	"bufio"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
)

// service is a program that writes and reads back keys of every shard, pass after pass.
type service struct {
	name string

	mu       sync.Mutex
	passes   int
	failures []string
	last     time.Time
	longest  time.Duration // Between two passes that succeeded.
	ended    error
}

func (s *service) note(line string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if line != "ok" {
		s.failures = append(s.failures, line)
		return
	}
	if s.passes++; s.passes > 1 {
		s.longest = max(s.longest, time.Since(s.last))
	}
	s.last = time.Now()
}

func (s *service) end(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ended = err
}

func (s *service) runTool(t *testing.T, argv ...string) {
	var problems strings.Builder
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Dir, cmd.Stderr = "testdata", &problems
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err == nil {
		for lines := bufio.NewScanner(out); lines.Scan(); {
			s.note(lines.Text())
		}
		err = cmd.Wait()
	}
	s.end(fmt.Errorf("%w\n%s", err, &problems))
}

func (s *service) runGoRedis(t *testing.T, addrs []string, replicas bool) {
	cluster := redis.NewClusterClient(&redis.ClusterOptions{Addrs: addrs, ReadOnly: replicas})
	defer cluster.Close()
	for count := 1; t.Context().Err() == nil; count++ {
		outcome := "ok"
		for i := 0; i < 32 && outcome == "ok"; i++ {
			key, got := fmt.Sprint(s.name, ":", i), 0
			err := cluster.Set(t.Context(), key, count, 0).Err()
			if err == nil {
				got, err = cluster.Get(t.Context(), key).Int()
			}
			if err != nil {
				outcome = err.Error()
			} else if got != count {
				s.end(fmt.Errorf("%s is %d after a write of %d", key, got, count))
				return
			}
		}
		s.note(outcome)
	}
}

// wantWorking waits for two more passes, and allows so many failures since its last call.
func (s *service) wantWorking(t *testing.T, when string, failures int) {
	t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	for want, deadline := s.passes+2, time.Now().Add(time.Minute); s.passes < want; {
		if s.ended != nil || time.Now().After(deadline) {
			t.Fatalf("%s, %s stopped: %v\n%.2000s", when, s.name, s.ended, strings.Join(s.failures, "\n"))
		}
		s.mu.Unlock()
		time.Sleep(10 * time.Millisecond)
		s.mu.Lock()
	}
	t.Logf("%s, %s: %d failures, and at most %v between passes", when, s.name, len(s.failures), s.longest.Round(time.Millisecond))
	if len(s.failures) > failures {
		t.Errorf("%s, %s had %d failures: %.2000q", when, s.name, len(s.failures), s.failures)
	}
	s.failures, s.longest = nil, 0
}

// startService runs a library's cluster client, which is given some servers' addresses.
func startService(t *testing.T, library, mode string, addrs ...string) *service {
	s := &service{name: library + "-" + mode}
	var ports []string
	for _, addr := range addrs {
		ports = append(ports, portOf(addr))
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		switch library {
		case "redis-py":
			s.runTool(t, *python, "cluster.py", strings.Join(ports, ","), s.name, mode)
		case "go-redis":
			s.runGoRedis(t, addrs, mode == "replicas")
		default:
			s.runTool(t, "node", "cluster.js", strings.Join(ports, ","), s.name, mode)
		}
	})
	return s
}

func startServices(t *testing.T, addr string) (all []*service) {
	for _, mode := range []string{"defaults", "replicas"} {
		for _, library := range []string{"redis-py", "ioredis", "node-redis", "go-redis"} {
			all = append(all, startService(t, library, mode, addr))
		}
	}
	return all
}

func awaitMoves(t *testing.T, cluster *devcluster.Cluster) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		router, err := route.Dial(t.Context(), route.Seeds(cluster.Addr()), route.Options{})
		if err != nil {
			t.Fatal(err)
		}
		homes := router.Layout().Homes
		router.Close()
		if slices.ContainsFunc(homes, func(h placement.Home) bool { return h.Group > 0 && h.Move.Stage == "" }) {
			return
		}
	}
	t.Fatal("no shard has moved")
}

func TestClusterClientsOutliveAMoveAndADeath(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 5, Spares: 5, Followers: 2, Shards: testShards})
	seed := cluster.Nodes[4]
	services := startServices(t, seed.RESP)
	wantWorking := func(when string, failures int) {
		for _, s := range services {
			s.wantWorking(t, when, failures)
		}
	}
	wantWorking("at first", 0)
	if err := cluster.Grow(); err != nil {
		t.Fatal(err)
	}
	awaitMoves(t, cluster)
	wantWorking("after a move", 0)
	cluster.Nodes[0].Kill()
	wantWorking("after the death of a primary", 0)
}
