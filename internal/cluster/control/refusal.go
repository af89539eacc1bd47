package control

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"

	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A store can serve reads and watches, and yet refuse every swap. A member lists why among the errors
// of its status, where etcd puts its alarms, and the nodes ask for that before a failover needs it.

// complaint is one such reason, which is listed while the member is failing.
type complaint struct {
	text    string
	failing atomic.Bool
}

func (w *complaint) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	reply, err := serve(ctx, request)
	if s, ok := reply.(*etcdserverpb.StatusResponse); ok && s != nil && w.failing.Load() {
		s.Errors = append(s.Errors, w.text)
	}
	return reply, err
}

// checkRoll complains while a member that has a quorum keeps failing its roll call, until ctx ends.
func (m Member) checkRoll(ctx context.Context, w *complaint, server *etcdserver.EtcdServer, roll *rollCall) {
	for excused := time.Now(); clock.Sleep(ctx, rollEvery) == nil; {
		if roll.call(ctx) == nil || !isCurrent(ctx, server) {
			excused = time.Now()
		}
		if failing := time.Since(excused) > deafAfter; w.failing.Swap(failing) != failing && failing {
			m.Logger.Warn("this member refuses every change of a sync set", "reason", w.text)
		}
	}
}

// WatchRefusal keeps Refusal and Unreached current until ctx ends. nodes returns the size of the fleet.
func (c *Client) WatchRefusal(ctx context.Context, nodes func() int) {
	for {
		period := max(refusalEvery, time.Duration(nodes())*refusalSpacing)
		if clock.Sleep(ctx, period/2+rand.N(period)) != nil {
			return
		}
		reason := c.pool.askRefusal(ctx)
		if log := c.options.Logger; reason == wire.MajorityLost && reason != c.Refusal() && log != nil {
			log.Error("no sync set can change; start every control member with an empty folder, then run `cascade recover`", "reason", reason)
		}
		c.refusal.Store(&reason)
		c.pool.soundAside(ctx)
	}
}

// Refusal returns why the members that answer would all refuse a swap, or "". It sends nothing.
func (c *Client) Refusal() string {
	if reason := c.refusal.Load(); reason != nil {
		return *reason
	}
	return ""
}

func (p *pool) askRefusal(ctx context.Context) (reason string) {
	first := int(p.preferred.Load())
	for _, e := range slices.Concat(p.endpoints[first:], p.endpoints[:first]) {
		s, err := e.status(ctx)
		switch {
		case slices.Contains(s.GetErrors(), wire.MajorityLost):
			return wire.MajorityLost
		case err != nil || slices.Contains(s.Errors, rpctypes.ErrNoLeader.Error()): // Unreached tells of these, once they last.
		case len(s.Errors) == 0:
			return ""
		case strings.Contains(s.Errors[0], etcdserverpb.AlarmType_NOSPACE.String()):
			return "it is out of space" // An alarm holds for every member.
		default:
			reason = s.Errors[0]
		}
	}
	return reason
}
