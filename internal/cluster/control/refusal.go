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
	"google.golang.org/grpc/status"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A store can serve reads and watches, and yet refuse every swap. A member lists why among the errors
// of its status, where etcd puts its alarms, and the nodes ask for that before a failover needs it.

// rollWatch tells when a member that has a quorum keeps failing its roll call.
type rollWatch struct{ failing atomic.Bool }

func (w *rollWatch) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	reply, err := serve(ctx, request)
	if s, ok := reply.(*etcdserverpb.StatusResponse); ok && s != nil && w.failing.Load() {
		s.Errors = append(s.Errors, status.Convert(errNoRoll).Message())
	}
	return reply, err
}

// checkRoll runs the watch until ctx ends.
func (m Member) checkRoll(ctx context.Context, w *rollWatch, server *etcdserver.EtcdServer, roll *rollCall) {
	for excused := time.Now(); clock.Sleep(ctx, rollEvery) == nil; {
		if roll.call(ctx) == nil || !isCurrent(ctx, server) {
			excused = time.Now()
		}
		if failing := time.Since(excused) > deafAfter; w.failing.Swap(failing) != failing && failing {
			m.Logger.Warn("this member refuses every change of a sync set", "reason", status.Convert(errNoRoll).Message())
		}
	}
}

// WatchRefusal keeps Refusal current until ctx ends. nodes returns the size of the fleet.
func (c *Client) WatchRefusal(ctx context.Context, nodes func() int) {
	for {
		period := max(refusalEvery, time.Duration(nodes())*refusalSpacing)
		if clock.Sleep(ctx, period/2+rand.N(period)) != nil {
			return
		}
		c.refusal.Store(new(c.pool.askRefusal(ctx)))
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
