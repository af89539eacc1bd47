package control

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
)

// entryStream is in the request for the stream on which a member sends its log. Its heartbeats take another.
const entryStream = "/raft/stream/msgapp/"

// entryRelay passes connections on to a peer port. A stream of entries carries nothing while the flag that its request is given is set.
func entryRelay(t *testing.T, to string, stalled func(request []byte) *atomic.Bool) (addr string) {
	l := listen(t)
	pass := func(front net.Conn) {
		defer front.Close()
		context.AfterFunc(t.Context(), func() { _ = front.Close() })
		request := make([]byte, 4096)
		n, _ := front.Read(request) // The copy below meets any error again.
		back, err := net.Dial("tcp", to)
		if err != nil {
			return
		}
		go func() { _, _ = io.Copy(back, io.MultiReader(bytes.NewReader(request[:n]), front)); _ = back.Close() }()
		var out io.Writer = front
		if bytes.Contains(request[:n], []byte(entryStream)) {
			out = mutedConn{front, stalled(request[:n])}
		}
		_, _ = io.Copy(out, back)
	}
	go func() {
		for front, err := l.Accept(); err == nil; front, err = l.Accept() {
			go pass(front)
		}
	}()
	return l.Addr().String()
}

// relayedTrio is a plain etcd with a stallWatch on each member. The relay needs plain connections, which an embedded member never has.
type relayedTrio struct {
	t       *testing.T
	servers []*etcdserver.EtcdServer
	watches []stallWatch
	streams [3]sync.Map // By sender, and then by the receiver's id: whether it is stalled.
}

func newRelayedTrio(t *testing.T) *relayedTrio {
	s, configs := &relayedTrio{t: t}, plainTrio(t)
	for i, config := range configs {
		relay := entryRelay(t, config.ListenPeerUrls[0].Host, func(request []byte) *atomic.Bool {
			parsed, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(request)))
			if err != nil {
				t.Error(err)
				return new(atomic.Bool)
			}
			return s.stalled(i, parsed.Header.Get("X-Server-From"))
		})
		config.AdvertisePeerUrls = []url.URL{{Scheme: "http", Host: relay}}
	}
	s.servers, _ = startPlainTrio(t, configs)
	for _, server := range s.servers {
		watch := newStallWatch()
		s.watches = append(s.watches, watch)
		background(t, func(ctx context.Context) { watch.run(ctx, server, slog.New(slog.DiscardHandler)) })
	}
	return s
}

func (s *relayedTrio) stalled(from int, to string) *atomic.Bool {
	flag, _ := s.streams[from].LoadOrStore(to, new(atomic.Bool))
	return flag.(*atomic.Bool)
}

func (s *relayedTrio) stall(from, to int) {
	s.stalled(from, s.servers[to].MemberID().String()).Store(true)
}

func (s *relayedTrio) write(member int) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), callTimeout)
	defer cancel()
	count := &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: []byte(swapsKey)}}
	swap := &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{{Request: count}}}
	_, err := s.watches[member].intercept(ctx, swap, nil, func(ctx context.Context, _ any) (any, error) { return s.servers[member].Txn(ctx, swap) })
	return err
}

// settle waits until every member has a write that the leader has taken.
func (s *relayedTrio) settle() (leader, first, second int) {
	eventually(s.t, func() error {
		for leader = range s.servers {
			if server := s.servers[leader]; server.Leader() == server.MemberID() && s.write(leader) == nil {
				return nil
			}
		}
		return errors.New("no leader takes a write")
	})
	for _, other := range s.servers {
		eventually(s.t, func() error {
			if other.AppliedIndex() < s.servers[leader].CommittedIndex() {
				return errors.New("a member lacks the write")
			}
			return nil
		})
	}
	return leader, (leader + 1) % len(s.servers), (leader + 2) % len(s.servers)
}

func (s *relayedTrio) awaitWrite(member int) {
	for deadline := time.Now().Add(10 * time.Second); s.write(member) != nil; time.Sleep(minRetry) {
		if time.Now().After(deadline) {
			s.t.Error("the store takes no write, although two of its members reach each other")
			return
		}
	}
}

// Lost packets stall each connection by itself, so heartbeats can pass while entries wait.
func TestALeaderWhoseEntriesStallGivesWay(t *testing.T) {
	t.Parallel()
	s := newRelayedTrio(t)
	leader, first, second := s.settle()
	s.stall(leader, first)
	s.stall(leader, second)
	s.awaitWrite(first)
}

// The follower that lags has the first writes, but could not win. Its failed read keeps it from standing.
func TestAStalledLeaderGivesWayToTheFollowerThatDoesNotLag(t *testing.T) {
	t.Parallel()
	s := newRelayedTrio(t)
	leader, lagging, current := s.settle()
	s.stall(leader, lagging)
	eventually(t, func() error { return s.write(leader) })
	s.stall(leader, current)
	var writers sync.WaitGroup
	writers.Go(func() { s.awaitWrite(lagging) })
	time.Sleep(2 * hedgeDelay)
	s.awaitWrite(current)
	writers.Wait()
}
