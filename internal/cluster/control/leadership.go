package control

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"strings"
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
// The same goes for a leader whose disk or processor is slow.

// A member answers a call that has delayKey with its estimate, in these headers.
const (
	delayKey = "cascade-failover-delay"
	dragKey  = "cascade-drag"
)

// dragsPerFailover counts a roll call and a commit for each of a failover's two swaps.
const dragsPerFailover = 4

// fitness is what a member would cost as the leader.
type fitness struct {
	delay time.Duration // By its place. Zero if that is unknown.
	drag  time.Duration
}

// beats reports that failovers would wait clearly less. Places count only if both are known.
func (f fitness) beats(leader fitness) bool {
	var own, theirs time.Duration
	if f.delay != 0 && leader.delay != 0 {
		own, theirs = f.delay, leader.delay
	}
	if f.outpaces(leader) || leader.outpaces(f) {
		own, theirs = own+dragsPerFailover*f.drag, theirs+dragsPerFailover*leader.drag
	}
	return theirs-own >= max(leastGain, theirs/5)
}

func (f fitness) wait() time.Duration {
	return (f.delay + dragsPerFailover*f.drag).Round(time.Millisecond)
}

func (f fitness) outpaces(other fitness) bool { return other.drag >= 2*f.drag+leastDrag }

// candidacy is a member's estimate, and its bid for the lead.
type candidacy struct {
	trip  roundTripper
	every time.Duration
	delay atomic.Int64 // Zero while it is unknown.
	meter dragMeter

	layout   *placement.Layout
	revision int64 // Of layout.
}

func newCandidacy(m Member) *candidacy {
	if m.trip == nil {
		m.trip = connectTime
	}
	return &candidacy{trip: m.trip.steadied(), every: cmp.Or(m.estimateEvery, estimateEvery)}
}

func (c *candidacy) fitness() fitness { return fitness{time.Duration(c.delay.Load()), c.meter.drag()} }

func (c *candidacy) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	if len(metadata.ValueFromIncomingContext(ctx, delayKey)) > 0 {
		own := c.fitness()
		_ = grpc.SetHeader(ctx, metadata.Pairs(delayKey, own.delay.String(), dragKey, own.drag.String())) // Without it, the leader stays.
	}
	return serve(ctx, request)
}

func (c *candidacy) keepEstimating(ctx context.Context, server *etcdserver.EtcdServer) {
	for clock.Sleep(ctx, c.every) == nil {
		c.delay.Store(int64(c.estimate(ctx, server)))
	}
}

// run bids until ctx ends. A better place must last through several estimates. A drag has lasted already, but
// says nothing of the network: a member that drops packets would lose the lead and ask again, were it not for dragRest.
func (c *candidacy) run(ctx context.Context, server *etcdserver.EtcdServer, roll *rollCall, log *slog.Logger) {
	pause := c.every / looksPerEstimate
	var askedOnDrag bool
	var restUntil time.Time
	won := func() {
		if askedOnDrag {
			askedOnDrag, restUntil = false, time.Now().Add(dragRest)
		}
	}
	for beatenAt := time.Now(); clock.Sleep(ctx, pause/2+rand.N(pause)) == nil; { // Two bids at once would move the lead twice.
		leader := server.Lead()
		if leader == uint64(server.MemberID()) { // A bid may succeed after its call has timed out.
			won()
		}
		theirs, own := fitnessOf(ctx, roll.leader(server)), c.fitness()
		if time.Now().Before(restUntil) {
			own.drag = max(own.drag, theirs.drag)
		}
		// A member that lags would take the lead late, and the store takes no write meanwhile.
		if !own.beats(theirs) || server.IsLearner() || !isCurrent(ctx, server) || server.Lead() != leader {
			beatenAt = time.Now()
			continue
		}
		if !own.outpaces(theirs) && time.Since(beatenAt) < (winsNeeded-1)*c.every {
			continue
		}
		askedOnDrag = own.outpaces(theirs)
		call, cancel := context.WithTimeout(ctx, electionMs*time.Millisecond)
		if server.MoveLeader(call, leader, uint64(server.MemberID())) == nil {
			won()
			log.Info("this member has taken the lead of the control store, since failovers wait less for it",
				"wait", own.wait(), "before", theirs.wait())
		}
		cancel()
		beatenAt = time.Now()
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

// fitnessOf asks a leader, which may be nil. What it does not tell is zero.
func fitnessOf(ctx context.Context, leader *Client) fitness {
	if leader == nil {
		return fitness{}
	}
	header, _ := leader.askMember(ctx, delayKey, "?")
	told := func(key string) time.Duration {
		taken, _ := time.ParseDuration(strings.Join(header.Get(key), ""))
		return taken
	}
	return fitness{told(delayKey), told(dragKey)}
}
