package control

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A watch lasts only while its member can serve a linearizable read. etcd ends watches when it
// loses its leader, but it notices that on the goroutine that waits for its disk. An embedded
// member checks this itself, which costs the nodes nothing. Any other is checked by its watchers.

var errLagging = status.Error(codes.Unavailable, "this control member has fallen behind the others")

// errAside fails a sounding. etcd gives the same code for a member that has no vote.
var errAside = status.Error(codes.FailedPrecondition, "this control member takes no part in the store")

// currentRead is answered only by a voter that has applied every commit.
var currentRead = txn{then: []clientv3.Op{clientv3.OpGet(restartKey, clientv3.WithCountOnly())}}

// lagGuard ends a member's watches while others serve reads and it cannot. It fails soundings whenever
// it cannot, since a member that is cut off does not learn how the others fare.
type lagGuard struct {
	lagging atomic.Pointer[chan struct{}] // Closed for as long as it lags.
	aside   atomic.Bool                   // Its last read has failed.
}

func newLagGuard() *lagGuard {
	g := new(lagGuard)
	g.lagging.Store(new(make(chan struct{})))
	return g
}

func (g *lagGuard) intercept(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, serve grpc.StreamHandler) error {
	if info.FullMethod != etcdserverpb.Watch_Watch_FullMethodName {
		return serve(service, stream)
	}
	_ = stream.SetHeader(metadata.Pairs(embeddedKey, "yes")) // Without it, the caller does the checking.
	ended := make(chan error, 1)
	go func() { ended <- serve(service, stream) }() // To end, it needs locks that a hung disk may hold.
	select {
	case err := <-ended:
		return err
	case <-*g.lagging.Load():
		return errLagging
	}
}

func (g *lagGuard) interceptSounding(ctx context.Context, request any, info *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	if info.FullMethod == grpc_health_v1.Health_List_FullMethodName && g.aside.Load() {
		return nil, errAside
	}
	return serve(ctx, request)
}

// checkLag runs the guard until ctx ends. If no member serves reads, the watchers have nowhere better to go.
func (m Member) checkLag(ctx context.Context, g *lagGuard, server *etcdserver.EtcdServer, roll *rollCall) {
	var lagging, served bool
	for warnAt := time.Now().Add(explainEvery); clock.Sleep(ctx, lagEvery) == nil; {
		current := isCurrent(ctx, server)
		switch g.aside.Store(!current); {
		case current:
			if lagging {
				g.lagging.Store(new(make(chan struct{})))
			}
			lagging, served, warnAt = false, true, time.Now().Add(explainEvery)
		case roll.onlyOthersCurrent(ctx, server):
			if !lagging {
				close(*g.lagging.Load())
			}
			if !lagging && served {
				m.Logger.Warn("this member has fallen behind the others, so the nodes leave it; check its disk and its network")
			}
			lagging = true
		case time.Now().After(warnAt) && ctx.Err() == nil:
			warnAt = time.Now().Add(noQuorumEvery)
			m.Logger.Warn("this member has no quorum, or the store is too slow; check that the others run at these addresses", "members", peerList(server))
		}
	}
}

func isCurrent(ctx context.Context, server *etcdserver.EtcdServer) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return whileOpen(ctx, server, func() bool {
		_, err := server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(restartKey), CountOnly: true})
		return err == nil
	})
}

// onlyOthersCurrent reports that another member serves a read, and this one has not within lagGrace more. Its last read
// alone would not tell: that also fails in an election, and all members would end their watches just as the store recovers.
func (r *rollCall) onlyOthersCurrent(ctx context.Context, server *etcdserver.EtcdServer) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	before, own := beginRoll(server), make(chan bool, 1)
	go func() {
		current := isCurrent(ctx, server)
		own <- current || isCurrent(ctx, server) // The first may time out just before the others answer.
	}()
	if !r.anyCurrent(ctx, server) {
		return false
	}
	defer time.AfterFunc(lagGrace, cancel).Stop()
	return !<-own && before.holdsAt(beginRoll(server), memberTimeout)
}

// anyCurrent reports that another member serves reads.
func (r *rollCall) anyCurrent(ctx context.Context, server *etcdserver.EtcdServer) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	others, _ := r.connect(server)
	answers := make(chan error, len(others))
	for _, other := range others {
		go func() {
			_, err := other.pool.commit(ctx, currentRead)
			answers <- err
		}()
	}
	for range others {
		if <-answers == nil {
			return true
		}
	}
	return false
}

func peerList(server *etcdserver.EtcdServer) string {
	var list []string
	for _, member := range server.Cluster().Members() {
		list = append(list, member.Name+"="+hostOf(member.PeerURLs))
	}
	return strings.Join(list, ",")
}

// awaitLag returns once the member of a watch fails a check, or ctx ends.
func (e *endpoint) awaitLag(ctx context.Context, watch grpc.ClientStream) {
	var embedded atomic.Bool
	go func() {
		header, _ := watch.Header() // A member that hangs may send none.
		embedded.Store(len(header.Get(embeddedKey)) > 0)
	}()
	for clock.Sleep(ctx, watchCheckEvery) == nil {
		if embedded.Load() {
			<-ctx.Done()
			return
		}
		// One read serves all of a client's watches.
		if last := e.checkedAt.Load(); last != nil && time.Since(*last) < watchCheckEvery {
			continue
		}
		call, cancel := context.WithTimeout(ctx, watchCheckTimeout)
		_, err := e.commit(call, currentRead)
		if cancel(); err != nil {
			return
		}
		e.checkedAt.Store(new(time.Now()))
	}
}
