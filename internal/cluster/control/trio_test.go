package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/placement"
)

// trio is a store of three members, or of as many as planStore is given.
type trio struct {
	t       *testing.T
	members []Member
	given   *auth.Credentials // For its clients.
	logs    string
	stops   []func()
	removed []atomic.Bool // Such a member rightly exits once it learns of that.
	crashed []atomic.Bool // Its etcd was stopped with no handover.
	servers []atomic.Pointer[etcdserver.EtcdServer]
}

func newTrio(t *testing.T) *trio {
	s := planTrio(t)
	s.start(0, 1, 2)
	return s
}

// planTrio starts no member.
func planTrio(t *testing.T) *trio { return planStore(t, 3) }

func planStore(t *testing.T, size int) *trio {
	s := &trio{t: t, logs: t.TempDir(), stops: make([]func(), size), removed: make([]atomic.Bool, size), crashed: make([]atomic.Bool, size), servers: make([]atomic.Pointer[etcdserver.EtcdServer], size)}
	for i := range s.stops {
		m := newMember(t, placement.Spec{Nodes: 3, Shards: 1})
		m.Name, m.started = fmt.Sprint("c", i), func(etcd *embed.Etcd) { s.servers[i].Store(etcd.Server) }
		log, err := os.Create(s.log(i))
		must(t, err)
		t.Cleanup(func() {
			if _ = log.Close(); t.Failed() {
				text, _ := os.ReadFile(s.log(i))
				t.Logf("the log of c%d:\n%s", i, text)
			}
		})
		m.Logger = slog.New(slog.NewTextHandler(log, nil))
		s.members = append(s.members, m)
	}
	return s
}

func (s *trio) log(i int) string { return filepath.Join(s.logs, fmt.Sprint(i)) }

func (s *trio) logged(i int, want string) bool {
	text, _ := os.ReadFile(s.log(i))
	return strings.Contains(string(text), want)
}

func (s *trio) awaitLog(i int, want string) {
	s.t.Helper()
	eventually(s.t, func() error {
		if !s.logged(i, want) {
			return fmt.Errorf("c%d has not logged %q", i, want)
		}
		return nil
	})
}

func (s *trio) peers() (peers []string) {
	for _, m := range s.members {
		peers = append(peers, m.Name+"="+m.PeerListen)
	}
	return peers
}

func (s *trio) start(which ...int) {
	for _, i := range which {
		s.members[i].Members = s.peers()
		m := s.members[i]
		s.stops[i] = background(s.t, func(ctx context.Context) {
			if err := Serve(ctx, m); err != nil && !s.crashed[i].Load() && (!s.removed[i].Load() || !errors.Is(err, errNotInvited)) {
				s.t.Error(err)
			}
		})
	}
}

func (s *trio) stop(which ...int) {
	for _, i := range which {
		s.stops[i]()
	}
}

func (s *trio) dial(i int) *Client {
	return dial(s.t, Options{Endpoints: []string{s.members[i].Listen}, Credentials: s.given})
}

// awaitWhole waits until each member takes a write, and knows all as voters at their present addresses.
func (s *trio) awaitWhole() {
	s.t.Helper()
	for i := range s.members {
		c := s.dial(i)
		eventually(s.t, func() error {
			listed, err := c.Probe(s.t.Context())
			for j, m := range listed {
				if len(listed) != len(s.members) || m.Peer != s.members[j].PeerListen || m.State != Voting || !m.Answers {
					return fmt.Errorf("c%d has the members %+v", i, listed)
				}
			}
			return err
		})
		register(s.t, c, 10+i, 11+i)
	}
}

// leader waits until some member leads.
func (s *trio) leader() (leader int) {
	eventually(s.t, func() error {
		for leader = range s.servers {
			if server := s.servers[leader].Load(); server.Leader() == server.MemberID() {
				return nil
			}
		}
		return errors.New("no member leads")
	})
	return leader
}
