package control

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const (
	// callerTimeKey is the header in which a node tells its time, in Unix milliseconds.
	callerTimeKey = "cascade-time"
	// embeddedKey is the header by which a member says that it records its own restarts.
	embeddedKey = "cascade-embedded"
)

// steadyClock reads as the wall clock did when it was made, and then never steps.
type steadyClock struct {
	began time.Time
	ahead time.Duration
}

func (c steadyClock) now() time.Time { return c.at(time.Now()) }

func (c steadyClock) at(t time.Time) time.Time { return c.began.Round(0).Add(t.Sub(c.began) + c.ahead) }

// resumption finds that a member was resumed from a snapshot of its memory. It has then gone
// back without a start, which only its hypervisor shows, or its clock: that has lost the time since the snapshot.
// It counts as a restart (S10), and so does a pause that stops the clock.
type resumption struct {
	clock  steadyClock
	server atomic.Pointer[etcdserver.EtcdServer]
	debts  *debts
	turn   chan struct{} // Held by the call that records a restart.

	mu sync.Mutex
	// How far it has been behind its own wall clock, and behind any caller, as of its last Restart.
	behindWall, behindCallers time.Duration
	resumes                   clock.Resumes
	losses, recorded          int // Promises count as losses too.
	lastLostTime              int // The last of the losses that was no promise.
}

func newResumption(owed *debts) *resumption {
	return &resumption{clock: steadyClock{began: time.Now()}, debts: owed, turn: make(chan struct{}, 1), resumes: clock.LastPresent().Resumes}
}

// intercept serves no key and no greeting until every loss of time is recorded.
func (r *resumption) intercept(ctx context.Context, request any, info *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	greeting := info.FullMethod == grpc_health_v1.Health_Check_FullMethodName
	if greeting {
		_ = grpc.SetHeader(ctx, metadata.Pairs(embeddedKey, "yes")) // Without it, the caller does the checking.
	}
	if (greeting || strings.HasPrefix(info.FullMethod, kvService)) && r.compare(time.Now(), callerTime(ctx)) {
		if err := r.record(ctx); err != nil {
			return nil, err
		}
	}
	return serve(ctx, request)
}

// callerTime returns the zero time if the caller has told none.
func callerTime(ctx context.Context) time.Time {
	for _, told := range metadata.ValueFromIncomingContext(ctx, callerTimeKey) {
		if millis, err := strconv.ParseInt(told, 10, 64); err == nil {
			return time.UnixMilli(millis)
		}
	}
	return time.Time{}
}

// compare reports that a loss of time is still to be recorded. A call that was delayed only
// makes its caller seem further back.
func (r *resumption) compare(wall, caller time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.clock.now()
	behindWall, behindCaller := wall.Sub(now), caller.Sub(now)
	if r.behindWall = min(r.behindWall, behindWall); behindWall > r.behindWall+maxLostTime || behindCaller > r.behindCallers+maxLostTime {
		r.behindWall, r.behindCallers = behindWall, max(r.behindCallers, behindCaller)
		r.losses++
		r.lastLostTime = r.losses
	}
	if resumes := clock.LastPresent().Resumes; resumes != r.resumes {
		r.resumes = resumes
		r.losses++
		r.lastLostTime = r.losses
	}
	return r.losses > r.recorded
}

// owe makes the member see to a Restart from after another one's start, before it serves a key or answers a roll call.
func (r *resumption) owe(caller debt) {
	r.debts.learn([]debt{caller})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.losses++
}

// record returns once every Restart that the member owed at its call is recorded.
func (r *resumption) record(ctx context.Context) error {
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	r.mu.Lock()
	losses, recorded, lostTime := r.losses, r.recorded, r.lastLostTime > r.recorded
	r.mu.Unlock()
	if losses == recorded {
		return nil
	}
	server := r.server.Load()
	if server == nil {
		return errNoRoll
	}
	var err error
	if lostTime {
		_, err = server.Txn(ctx, newRestart(nil))
	} else {
		err = r.debts.recordRestart(ctx, server)
	}
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.recorded = losses
	return nil
}
