package control

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/lease"

	"github.com/cascade-kv/cascade/internal/shard"
)

// divergedTrio has one member whose config of shard 0 lists pair, although all have the same restarts and revisions.
func divergedTrio(t *testing.T, choose func(*trio) (odd int)) (s *trio, odd int, c *Client) {
	s = newTrio(t)
	s.awaitWhole()
	join(t, s.dial(0), 0, 0)
	var clients []*Client
	var stored shard.Config
	for i := range s.members {
		clients = append(clients, s.dial(i))
		register(t, clients[i], 10, 11)
		watch(t, clients[i])(3)
		stored = readAll(t, clients[i], 1)[0]
	}
	odd = choose(s)
	for i := range s.servers {
		config, server := stored, s.servers[i].Load()
		if i == odd {
			config.Members = pair
		}
		whileOpen(t.Context(), server, func() int64 {
			return server.KV().Put([]byte(configKey(0)), []byte(encodeConfig(config)), lease.NoLease)
		})
	}
	return s, odd, clients[odd]
}

func TestAMemberWhoseKeysDifferFromMostJoinsAfresh(t *testing.T) {
	t.Parallel()
	for name, afterLeader := range map[string]int{"the leader": 0, "a follower": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, odd, c := divergedTrio(t, func(s *trio) int { return (s.leader() + afterLeader) % len(s.members) })
			s.awaitLog(odd, "sets its data aside")
			if _, listed := readAll(t, c, 1)[0].Listed(pair[0].Node); listed {
				t.Error("it still serves its own config")
			}
			for i := range s.members {
				if i != odd && s.logged(i, "sets its data aside") {
					t.Errorf("c%d has left too", i)
				}
			}
		})
	}
}

func TestTwoMembersThatDifferServeNoNodeAndSaySo(t *testing.T) {
	t.Parallel()
	s, _, c := divergedTrio(t, func(s *trio) int { s.stop(2); return 0 })
	s.awaitLog(0, "keys differ")
	s.awaitLog(1, "keys differ")
	for _, call := range []func(context.Context) ([]shard.Config, error){
		func(ctx context.Context) ([]shard.Config, error) { return c.ReadConfigs(ctx, []shard.ID{0}) },
		func(ctx context.Context) ([]shard.Config, error) {
			return c.SwapConfigs(ctx, NoRestart, successors([]shard.Config{{Epoch: 1, Members: pair}}, pair...))
		},
	} {
		eventually(t, func() error {
			got, err := call(t.Context())
			if err == nil {
				t.Fatalf("the member answers with %+v", got)
			}
			if errors.Is(err, errDisputed) {
				return nil
			}
			return err
		})
	}
	eventually(t, func() error {
		if reason := c.pool.askRefusal(t.Context()); !strings.Contains(reason, "hold different keys") {
			return fmt.Errorf("the nodes are told %q", reason)
		}
		return nil
	})
	if s.logged(0, "sets its data aside") || s.logged(1, "sets its data aside") {
		t.Error("a member has given up its data, although no majority is against it")
	}
}
