package control

import (
	"context"
	"errors"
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

// set reports that the member has just begun to fail.
func (w *complaint) set(failing bool) bool { return !w.failing.Swap(failing) && failing }

// checkRoll complains while a member keeps failing its roll call, unless it only lacks a quorum, until ctx ends.
func (m Member) checkRoll(ctx context.Context, server *etcdserver.EtcdServer, roll *rollCall) {
	var since time.Time
	for clock.Sleep(ctx, rollEvery) == nil {
		err := roll.hear(ctx, server)
		disputed := errors.Is(err, errDisputed)
		if err == nil || !disputed && !isCurrent(ctx, server) {
			since = time.Time{}
		} else if since.IsZero() { // So a pause of this member counts for nothing.
			since = time.Now()
		}
		failing := !since.IsZero() && time.Since(since) >= deafAfter-rollEvery
		if roll.unanswered.set(failing && !disputed) {
			m.Logger.Warn("this member refuses every change of a sync set", "reason", roll.unanswered.text)
		}
		if roll.disputed.set(failing && disputed) {
			m.Logger.Error("this member's keys differ from another's, so it serves no node; start the members that are down, and if that does not help, " + rebuildAdvice)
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
		signal(c.pool.unsure)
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
	for _, e := range p.fromPreferred() {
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
