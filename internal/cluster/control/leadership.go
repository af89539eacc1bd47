package control

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// Raft elects any member, and a far one makes every failover wait half a second for each swap. So each
// member estimates that wait under its own lead, and one that would do clearly better asks for the lead.

// delayKey is the header in which a member answers a call that has it with its estimate.
const delayKey = "cascade-failover-delay"

// candidacy is a member's estimate, and its bid for the lead.
type candidacy struct {
	trip  roundTripper
	every time.Duration
	delay atomic.Int64 // Zero while it is unknown.

	layout   *placement.Layout
	revision int64 // Of layout.
}

func newCandidacy(m Member) *candidacy {
	if m.trip == nil {
		m.trip = connectTime
	}
	return &candidacy{trip: m.trip.steadied(), every: cmp.Or(m.estimateEvery, estimateEvery)}
}

func (c *candidacy) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	if delay := time.Duration(c.delay.Load()); delay > 0 && len(metadata.ValueFromIncomingContext(ctx, delayKey)) > 0 {
		_ = grpc.SetHeader(ctx, metadata.Pairs(delayKey, delay.String())) // Without it, the leader stays.
	}
	return serve(ctx, request)
}

// run estimates and bids until ctx ends.
func (c *candidacy) run(ctx context.Context, server *etcdserver.EtcdServer, roll *rollCall, log *slog.Logger) {
	for wins := 0; clock.Sleep(ctx, c.every) == nil; {
		own, leader := c.estimate(ctx, server), server.Lead()
		c.delay.Store(int64(own))
		theirs := leadersDelay(ctx, roll.leader(server))
		// A member that lags would take the lead late, and the store takes no write meanwhile.
		if own == 0 || theirs-own < max(leastGain, theirs/5) || !isCurrent(ctx, server) {
			wins = 0
			continue
		}
		if wins++; wins < winsNeeded {
			continue
		}
		wins = 0
		call, cancel := context.WithTimeout(ctx, electionMs*time.Millisecond)
		if server.MoveLeader(call, leader, uint64(server.MemberID())) == nil {
			log.Info("this member has taken the lead of the control store, since failovers wait less for it",
				"wait", own.Round(time.Millisecond), "before", theirs.Round(time.Millisecond))
		}
		cancel()
	}
}

// estimate returns zero if this member cannot lead, or cannot tell how well it would.
func (c *candidacy) estimate(ctx context.Context, server *etcdserver.EtcdServer) time.Duration {
	stored := whileOpen(ctx, server, func() *etcdserverpb.RangeResponse {
		found, _ := server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(layoutKey), RangeEnd: []byte(afterBaseKey), Serializable: true})
		return found
	}).GetKvs()
	if len(stored) == 0 || server.IsLearner() {
		return 0
	}
	if stored[0].ModRevision != c.revision {
		layout, err := storedLayout(stored)
		if err != nil {
			return 0
		}
		c.layout, c.revision = layout, stored[0].ModRevision
	}
	if len(c.layout.Regions()) < 2 {
		return 0
	}
	var others []string
	for _, m := range server.Cluster().Members() {
		if !m.IsLearner && m.ID != server.MemberID() {
			others = append(others, reachable(hostOf(m.ClientURLs), hostOf(m.PeerURLs)))
		}
	}
	delay, _ := c.trip.failoverDelay(ctx, c.layout, others)
	return delay
}

// leadersDelay returns the estimate of a leader, which may be nil, or zero if it gives none.
func leadersDelay(ctx context.Context, leader *Client) time.Duration {
	if leader == nil {
		return 0
	}
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, delayKey, "?"), callTimeout)
	defer cancel()
	var header metadata.MD
	_, err := etcdserverpb.NewKVClient(leader.pool.current().conn).Txn(ctx, &etcdserverpb.TxnRequest{}, grpc.Header(&header))
	if err != nil || len(header.Get(delayKey)) == 0 {
		return 0
	}
	delay, _ := time.ParseDuration(header.Get(delayKey)[0])
	return delay
}
