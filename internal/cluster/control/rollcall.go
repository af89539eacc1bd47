package control

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

var errNoRoll = status.Error(codes.Unavailable, "most control members do not answer this one on their --listen addresses")

// rollCall keeps a member from taking a swap until most members are past their thresholds.
// A member that ran on, but had fallen behind, can form a quorum with others that have gone
// back. Any majority includes one of those, and it has then recorded its restart (S10).
type rollCall struct {
	credentials *auth.Credentials
	server      atomic.Pointer[etcdserver.EtcdServer]
	lastAhead   atomic.Pointer[answeredRoll] // Nil unless the last call ahead of need has succeeded.

	mu     sync.Mutex
	others map[string]*Client // By address.
}

func countsSwap(op *etcdserverpb.RequestOp) bool {
	return string(op.GetRequestPut().GetKey()) == swapsKey
}

func (r *rollCall) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	t, isTxn := request.(*etcdserverpb.TxnRequest)
	if isTxn && len(t.Compare)+len(t.Success)+len(t.Failure) == 0 {
		// Another member's roll call, which only has to get this far. etcd would make it wait for the disk.
		return &etcdserverpb.TxnResponse{Header: &etcdserverpb.ResponseHeader{}, Succeeded: true}, nil
	}
	if isTxn && slices.ContainsFunc(t.Success, countsSwap) && !r.stands() {
		if err := r.call(ctx); err != nil {
			return nil, err
		}
	}
	return serve(ctx, request)
}

// answeredRoll is a call that most members have answered.
type answeredRoll struct {
	began        time.Time
	term, leader uint64
}

// holdsAt goes by both clocks, since a machine that was paused may lose time on either.
func (r *answeredRoll) holdsAt(now answeredRoll) bool {
	return r != nil && r.term == now.term && r.leader == now.leader &&
		now.began.Sub(r.began) < aheadRollLife && now.began.Round(0).Sub(r.began.Round(0)).Abs() < aheadRollLife
}

func beginRoll(server *etcdserver.EtcdServer) answeredRoll {
	return answeredRoll{time.Now(), server.Term(), server.Lead()}
}

func (r *rollCall) stands() bool {
	server := r.server.Load()
	return server != nil && r.lastAhead.Load().holdsAt(beginRoll(server))
}

// callAhead spares swaps the call until ctx ends, if the members are so far apart that it would double their time.
func (r *rollCall) callAhead(ctx context.Context, server *etcdserver.EtcdServer) {
	quickest := callTimeout
	for pause := rollEvery; clock.Sleep(ctx, pause) == nil; {
		next := beginRoll(server)
		err := r.call(ctx)
		if quickest = min(quickest+time.Millisecond, callTimeout); err == nil { // Creeping upward lets it follow members that move.
			quickest = min(quickest, time.Since(next.began))
		}
		if err != nil || quickest < farRoll {
			r.lastAhead.Store(nil)
			pause = rollEvery
		} else {
			r.lastAhead.Store(&next)
			pause = aheadRollEvery - time.Since(next.began)
		}
	}
}

func (r *rollCall) call(ctx context.Context) error {
	server := r.server.Load()
	if server == nil {
		return errNoRoll
	}
	others, needed := r.connect(server)
	if needed == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	present := make(chan bool, 1)
	go func() { present <- answered(ctx, others, txn{}, needed) }()
	// A leader that has lost its quorum would log the swap, and commit it ahead of those restarts.
	if err := server.LinearizableReadNotify(ctx); err != nil {
		return errors.Join(errNoRoll, err)
	}
	if !<-present {
		return errNoRoll
	}
	return nil
}

// answered sends t to each of the members, and reports whether enough of them served it.
func answered(ctx context.Context, members []*Client, t txn, enough int) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan error, len(members))
	for _, member := range members {
		go func() {
			_, err := member.pool.commit(ctx, t)
			answers <- err
		}()
	}
	for range members {
		if <-answers != nil {
			continue
		}
		if enough--; enough == 0 {
			return true
		}
	}
	return false
}

// connect returns a client of each other voter, and how many of them make a majority with this member.
func (r *rollCall) connect(server *etcdserver.EtcdServer) (others []*Client, needed int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	voters, stale := server.Cluster().Members(), r.others
	r.others = map[string]*Client{}
	count := 0
	for _, m := range voters {
		if m.IsLearner {
			continue
		}
		addr := reachable(hostOf(m.ClientURLs), hostOf(m.PeerURLs))
		if count++; m.ID == server.MemberID() || r.others[addr] != nil {
			continue
		}
		if other := stale[addr]; other != nil {
			r.others[addr] = other
			delete(stale, addr)
		} else if other, err := Dial(Options{Endpoints: []string{addr}, Credentials: r.credentials, Examines: true}); err == nil {
			r.others[addr] = other // One that has never started has no address.
		}
	}
	for _, other := range stale {
		other.Close()
	}
	return slices.Collect(maps.Values(r.others)), count / 2
}

// run keeps the connections ready for a failover, until ctx ends or compareWithLeader fails.
func (r *rollCall) run(ctx context.Context, server *etcdserver.EtcdServer) (err error) {
	r.server.Store(server)
	for err == nil && clock.Sleep(ctx, rollEvery) == nil {
		err = compareWithLeader(ctx, server, r)
	}
	return err
}

// leader returns a client of the leader, or nil if that is unknown or this member.
func (r *rollCall) leader(server *etcdserver.EtcdServer) *Client {
	r.connect(server)
	leader := server.Cluster().Member(server.Leader())
	if leader == nil || leader.ID == server.MemberID() {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.others[reachable(hostOf(leader.ClientURLs), hostOf(leader.PeerURLs))]
}

func (r *rollCall) close() {
	r.server.Store(nil)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, other := range r.others {
		other.Close()
	}
	clear(r.others)
}
