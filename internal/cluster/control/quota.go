package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/storage"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// An etcd keeps every old value unless it is told otherwise, and past its quota it refuses every swap. So
// the planner compacts an outside one once half the quota is used, unless another program has a part in its history.

var errStillFull = errors.New("its current values fill it; raise --quota-backend-bytes")

// keepWithinQuota looks after an outside etcd until ctx ends.
func (c *Client) keepWithinQuota(ctx context.Context, log *slog.Logger) {
	// Watchers get one interval to take a revision before it goes.
	var seen, trimmed int64
	history := ownHistory{client: c, log: log}
	for pause := historyEvery; clock.Sleep(ctx, historyEvery) == nil; {
		member := c.pool.current()
		status, err := member.status(ctx)
		if err != nil {
			_, _ = c.pool.commit(ctx, currentRead) // It finds a member that answers.
			continue
		}
		switch {
		case len(status.Errors) > 0 && len(c.spaceAlarms(ctx)) > 0:
			if err := c.relieve(ctx, &history, status.Header.Revision); err != nil && ctx.Err() == nil {
				log.Error("etcd is out of space, so no sync set can change", "reason", err)
				_ = clock.Sleep(ctx, pause)
				pause = min(2*pause, reliefEvery)
			} else if err == nil {
				pause = historyEvery
				log.Warn("etcd was out of space; its history has been dropped, and its alarm cleared")
			}
		case seen > trimmed && status.DbSizeInUse >= member.quota(ctx, status)/2:
			if history.drop(ctx, seen) == nil {
				trimmed = seen
			}
		}
		seen = status.Header.Revision
	}
}

func (e *endpoint) status(ctx context.Context) (*etcdserverpb.StatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return etcdserverpb.NewMaintenanceClient(e.conn).Status(ctx, &etcdserverpb.StatusRequest{})
}

// quota takes a member's status. An etcd before 3.6 tells its quota only among its metrics.
func (e *endpoint) quota(ctx context.Context, status *etcdserverpb.StatusResponse) int64 {
	if status.DbSizeQuota > 0 {
		return status.DbSizeQuota
	}
	told := e.toldQuota.Load()
	if told == nil || time.Since(told.asked) > reliefEvery {
		ctx, cancel := context.WithTimeout(ctx, examineTimeout)
		defer cancel()
		read, _ := e.readGauge(ctx, "etcd_server_quota_backend_bytes") // Without it, the default is the best guess.
		told, read.asked = &read, time.Now()
		e.toldQuota.Store(told)
	}
	return cmp.Or(max(int64(told.value), 0), storage.DefaultQuotaBytes)
}

func (c *Client) compact(ctx context.Context, revision int64) error {
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	_, err := etcdserverpb.NewKVClient(c.pool.current().conn).Compact(ctx, &etcdserverpb.CompactionRequest{Revision: revision, Physical: true})
	if errors.Is(rpctypes.Error(err), rpctypes.ErrCompacted) {
		return nil
	}
	return err
}

func (c *Client) alarm(ctx context.Context, request *etcdserverpb.AlarmRequest) (*etcdserverpb.AlarmResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	return etcdserverpb.NewMaintenanceClient(c.pool.current().conn).Alarm(ctx, request)
}

// spaceAlarms returns none if the store does not answer.
func (c *Client) spaceAlarms(ctx context.Context) []*etcdserverpb.AlarmMember {
	raised, _ := c.alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_GET})
	return slices.DeleteFunc(raised.GetAlarms(), func(a *etcdserverpb.AlarmMember) bool { return a.Alarm != etcdserverpb.AlarmType_NOSPACE })
}

// relieve takes etcd's own steps for a full store. The quota counts a file's size, which only a defragmentation lowers.
func (c *Client) relieve(ctx context.Context, history *ownHistory, revision int64) error {
	if err := history.drop(ctx, revision); err != nil {
		return err
	}
	for _, e := range c.pool.all() {
		if err := e.shrink(ctx); err != nil {
			return fmt.Errorf("%s: %w", e.addr(), err)
		}
	}
	for _, a := range c.spaceAlarms(ctx) {
		if _, err := c.alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: a.MemberID, Alarm: a.Alarm}); err != nil {
			return err
		}
	}
	return nil
}

// shrink passes over a member that is down. If that is still full at its return, it raises the alarm again.
func (e *endpoint) shrink(ctx context.Context) error {
	if status, _ := e.status(ctx); status == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reliefTimeout)
	defer cancel()
	if _, err := etcdserverpb.NewMaintenanceClient(e.conn).Defragment(ctx, &etcdserverpb.DefragmentRequest{}); err != nil {
		return err
	}
	status, err := e.status(ctx)
	if err == nil && status.DbSize >= e.quota(ctx, status) {
		return errStillFull
	}
	return err
}
