package control

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"golang.org/x/sync/singleflight"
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
//
// Nor does it answer a node's read unless most members have lately been found to hold the same keys.
type rollCall struct {
	ledger      *ledger
	debts       *debts
	credentials *auth.Credentials
	server      atomic.Pointer[etcdserver.EtcdServer]
	lastAhead   atomic.Pointer[answeredRoll] // Nil unless the last call ahead of need has succeeded.
	lastHeard   atomic.Pointer[answeredRoll]
	hearing     singleflight.Group

	unanswered, disputed complaint

	mu     sync.Mutex
	others map[string]*Client // By address.
}

func newRollCall(given *auth.Credentials, l *ledger, owed *debts) *rollCall {
	r := &rollCall{credentials: given, ledger: l, debts: owed}
	r.unanswered.text, r.disputed.text = status.Convert(errNoRoll).Message(), status.Convert(errDisputed).Message()
	return r
}

func countsSwap(op *etcdserverpb.RequestOp) bool {
	return string(op.GetRequestPut().GetKey()) == swapsKey
}

func (r *rollCall) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	t, isTxn := request.(*etcdserverpb.TxnRequest)
	var err error
	switch {
	case !isTxn:
	case len(t.Compare)+len(t.Success)+len(t.Failure) == 0:
		// Another member's roll call, which only has to get this far. etcd would make it wait for the disk.
		r.tellTally(ctx)
		return &etcdserverpb.TxnResponse{Header: &etcdserverpb.ResponseHeader{}, Succeeded: true}, nil
	case slices.ContainsFunc(t.Success, countsSwap):
		err = r.admitSwap(ctx)
	case len(t.Compare) > 0: // Client.guard has sent it. Members compare their histories without a condition.
		err = r.admit(ctx)
	}
	switch server := r.server.Load(); {
	case err != nil:
		return nil, err
	case isTxn && server != nil && slices.ContainsFunc(t.Success, concernsConfigs):
		return r.debts.whilePaid(ctx, server, func() (any, error) { return serve(ctx, request) })
	}
	return serve(ctx, request)
}

// concernsConfigs finds a swap, or a read of a config.
func concernsConfigs(op *etcdserverpb.RequestOp) bool {
	return countsSwap(op) || bytes.HasPrefix(op.GetRequestRange().GetKey(), []byte(configPrefix))
}

// answeredRoll is a call that most members have answered.
type answeredRoll struct {
	began        time.Time
	term, leader uint64
}

// holdsAt goes by both clocks, since a machine that was paused may lose time on either.
func (r *answeredRoll) holdsAt(now answeredRoll, life time.Duration) bool {
	return r != nil && r.term == now.term && r.leader == now.leader &&
		now.began.Sub(r.began) < life && now.began.Round(0).Sub(r.began.Round(0)).Abs() < life
}

func beginRoll(server *etcdserver.EtcdServer) answeredRoll {
	return answeredRoll{time.Now(), server.Term(), server.Lead()}
}

// callAhead spares swaps the call until ctx ends, if the members are so far apart that it would double their time.
// A failed call is repeated soon, since swaps are most likely to follow an election.
func (r *rollCall) callAhead(ctx context.Context, server *etcdserver.EtcdServer) {
	quickest := callTimeout
	for pause := aheadRollEvery; clock.Sleep(ctx, pause) == nil; {
		next := beginRoll(server)
		err := r.call(ctx, server)
		if quickest = min(quickest+time.Millisecond, callTimeout); err == nil { // Creeping upward lets it follow members that move.
			quickest = min(quickest, time.Since(next.began))
		}
		switch {
		case quickest < farRoll:
			r.lastAhead.Store(nil)
			pause = rollEvery
		case err != nil:
			r.lastAhead.Store(nil)
			pause = aheadRollEvery
		default:
			r.lastAhead.Store(&next)
			pause = aheadRollEvery - time.Since(next.began)
		}
	}
}

func (r *rollCall) admitSwap(ctx context.Context) error {
	server := r.server.Load()
	if server == nil {
		return errNoRoll
	}
	if r.lastAhead.Load().holdsAt(beginRoll(server), aheadRollLife) {
		return nil
	}
	err := r.call(ctx, server) // The leader answers that call through Raft, so this member then knows its debts.
	// The swap has waited out an election. Its caller would repeat it only after SwapRepeat, since the old leader never answers.
	for tries := 0; metElection(err) && tries < callsPerElection; tries++ {
		err = r.call(ctx, server)
	}
	return err
}

// callsPerElection is how many roll calls one election can fail: a member learns of its leader, and later of its term.
const callsPerElection = 2

func metElection(err error) bool {
	return errors.Is(err, etcderrors.ErrLeaderChanged) || errors.Is(err, rpctypes.ErrGRPCLeaderChanged)
}

// admit is for any call but a swap. Members that have a quorum, and have long been unable to call each other, serve those.
func (r *rollCall) admit(ctx context.Context) error {
	server := r.server.Load()
	if server == nil {
		return errNoRoll
	}
	for !r.lastHeard.Load().holdsAt(beginRoll(server), heardRollLife) && !r.unanswered.failing.Load() {
		// After an election, a whole fleet may be waiting.
		_, err, _ := r.hearing.Do("", func() (any, error) { return nil, r.hear(context.WithoutCancel(ctx), server) })
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// call returns once the leader has shown that it has a quorum, and most members have answered within callTimeout.
func (r *rollCall) call(ctx context.Context, server *etcdserver.EtcdServer) error {
	if _, needed := r.connect(server); needed == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, swapTimeout)
	defer cancel()
	first, heard := beginRoll(server), make(chan error, 1)
	go func() {
		err := r.hear(ctx, server)
		if heard <- err; err != nil {
			cancel()
		}
	}()
	// A leader that has lost its quorum would log the swap, and commit it ahead of those restarts.
	led := server.LinearizableReadNotify(ctx)
	switch err := <-heard; {
	case err != nil:
		return err
	case led != nil:
		return errors.Join(errNoRoll, led)
	case first.holdsAt(beginRoll(server), callTimeout): // Answers from before an election may be from before a promise.
		return nil
	}
	// That read has waited for this member's disk. The members' answers need none, so they can be renewed.
	if err := r.hear(ctx, server); err != nil || first.holdsAt(beginRoll(server), swapTimeout) {
		return err
	}
	return rpctypes.ErrGRPCLeaderChanged
}

// hear returns nil if most members answer, and do not hold other keys than this one.
func (r *rollCall) hear(ctx context.Context, server *etcdserver.EtcdServer) error {
	roll := beginRoll(server)
	switch found := r.poll(ctx, server); {
	case found.passed():
		r.lastHeard.Store(&roll)
		return nil
	case len(found.differing) > 0:
		r.lastHeard.Store(nil)
		return errDisputed
	}
	return errNoRoll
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
