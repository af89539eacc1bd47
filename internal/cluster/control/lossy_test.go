package control

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// entryStream is in the request for the stream on which a member sends its log. Its heartbeats take another.
const entryStream = "/raft/stream/msgapp/"

// entryRelay passes connections on to a peer port. While stalled is set, that member's streams of entries carry nothing.
func entryRelay(t *testing.T, to string, stalled *atomic.Bool) (addr string) {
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
			out = mutedConn{front, stalled}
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

// Lost packets stall each connection by itself, so heartbeats can pass while entries wait.
func TestALeaderWhoseEntriesStallGivesWay(t *testing.T) {
	t.Parallel()
	configs := plainTrio(t)
	stalled := make([]atomic.Bool, len(configs))
	for i, config := range configs {
		config.AdvertisePeerUrls = []url.URL{{Scheme: "http", Host: entryRelay(t, config.ListenPeerUrls[0].Host, &stalled[i])}}
	}
	servers, _ := startPlainTrio(t, configs)
	watches := make([]stallWatch, len(servers))
	for i, server := range servers { // The relay needs plain connections, which an embedded member never has.
		watches[i] = newStallWatch()
		background(t, func(ctx context.Context) { watches[i].run(ctx, server, slog.New(slog.DiscardHandler)) })
	}
	write := func(member int) error {
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
		defer cancel()
		count := &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: []byte(swapsKey)}}
		swap := &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{{Request: count}}}
		_, err := watches[member].intercept(ctx, swap, nil, func(ctx context.Context, _ any) (any, error) { return servers[member].Txn(ctx, swap) })
		return err
	}
	var follower int
	eventually(t, func() error {
		for i, server := range servers {
			if server.Leader() == server.MemberID() && write(i) == nil {
				// A member that missed this entry could not stand, and a real client would ask the other one too.
				for _, other := range servers {
					eventually(t, func() error {
						if other.AppliedIndex() < server.CommittedIndex() {
							return errors.New("a member lacks the write")
						}
						return nil
					})
				}
				stalled[i].Store(true)
				follower = (i + 1) % len(servers)
				return nil
			}
		}
		return errors.New("no leader takes a write")
	})
	for deadline := time.Now().Add(10 * time.Second); write(follower) != nil; time.Sleep(minRetry) {
		if time.Now().After(deadline) {
			t.Fatal("the store takes no write, although two of its members reach each other")
		}
	}
}
