//go:build compat

package resp

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// startAtTwoGateways returns a working service that was given two gateways, and the only one that it writes through.
func startAtTwoGateways(t *testing.T, library, mode string) (*service, *devcluster.Gateway) {
	gateways := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: testShards, GatewaysPerRegion: 2}).Gateways
	s := startService(t, library, mode, gateways[0].RESP, gateways[1].RESP)
	s.wantWorking(t, "at first", 0)
	var used []*devcluster.Gateway
	for _, g := range gateways {
		_, commands, _ := strings.Cut(dial(t, g.RESP).do("INFO stats"), "total_commands_processed:")
		commands, _, _ = strings.Cut(commands, "\r")
		const passCommands = 64
		if n, _ := parseInt([]byte(commands)); n >= passCommands {
			used = append(used, g)
		}
	}
	if len(used) != 1 {
		t.Fatalf("%s sends commands to %d gateways", s.name, len(used))
	}
	return s, used[0]
}

func (s *service) progress() (passes, failures int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.passes, len(s.failures)
}

func TestAClusterClientFindsAnotherServerOnceItsOwnHasDied(t *testing.T) {
	t.Parallel()
	for _, library := range []string{"ioredis", "node-redis", "go-redis"} {
		t.Run(library, func(t *testing.T) {
			t.Parallel()
			s, own := startAtTwoGateways(t, library, "defaults")
			own.Kill()
			s.wantWorking(t, "after the death", math.MaxInt)
		})
	}
}

// redis-py replaces its first addresses by those in its map.
func TestRedisPyOnItsDefaultsWaitsForItsOwnServer(t *testing.T) {
	t.Parallel()
	limit := knownbug.Limit(t, "only-owner-strands-cluster-client", "has not found")
	s, own := startAtTwoGateways(t, "redis-py", "defaults")
	own.Kill()
	before, _ := s.progress()
	eventually(t, "it has gone on, or failed again and again", func() bool {
		passes, failures := s.progress()
		return passes > before+1 || failures > 2
	})
	if passes, _ := s.progress(); passes <= before+1 {
		limit.Error("it has not found the other gateway")
	}
	if err := own.Restart(); err != nil {
		t.Fatal(err)
	}
	s.wantWorking(t, "once its gateway is back", math.MaxInt)
}

// To its clients a paused server is a machine without power, which sends no answer and no reset.
func TestAClusterClientLeavesASilentServerOnlyWithATimeout(t *testing.T) {
	t.Parallel()
	t.Run("with", func(t *testing.T) {
		t.Parallel()
		s, own := startAtTwoGateways(t, "ioredis", "timeouts")
		own.Pause()
		t.Cleanup(own.Kill)
		s.wantWorking(t, "in the silence", math.MaxInt)
	})
	t.Run("without", func(t *testing.T) {
		t.Parallel()
		limit := knownbug.Limit(t, "silent-owner-keeps-cluster-clients", "has not written")
		s, own := startAtTwoGateways(t, "ioredis", "defaults")
		own.Pause()
		before, _ := s.progress()
		time.Sleep(10 * time.Second)
		if passes, _ := s.progress(); passes <= before+1 {
			limit.Error("the client has not written for 10 s")
		}
		own.Kill() // As when TCP gives up.
		s.wantWorking(t, "once its connection has ended", math.MaxInt)
	})
}
