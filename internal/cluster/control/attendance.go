package control

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// An embedded store that answers has a planner on its leader. An outside etcd runs on without
// one, so there a command calls, and the planner answers once a round has left it nothing to do.
const (
	callKey = keyPrefix + "planner/call"
	// answerKey has the version of the layout that the planner left as it was. The planner of an outside
	// etcd also puts it unasked at its start, so it is missing where no call would ever be answered.
	answerKey = keyPrefix + "planner/answer"
)

// ErrNoPlanner reports that the planner of an outside etcd has not answered.
var ErrNoPlanner = errors.New(`no planner answers; check that "cascade control --etcd" runs`)

// PlannerAccepts reports whether the planner finds nothing to change in this version of the layout.
// It takes that for granted of a planner that answers no calls.
func (c *Client) PlannerAccepts(ctx context.Context, version shard.LayoutVersion) (bool, error) {
	answer := clientv3.OpGet(answerKey)
	reply, err := c.guarded(ctx, answer)
	if err != nil || entryOf(reply.Responses[0]) == nil {
		return err == nil, err
	}
	call, err := c.guarded(ctx, clientv3.OpPut(callKey, ""))
	if err != nil {
		return false, err
	}
	for began := time.Now(); time.Since(began) < answerPatience && clock.Sleep(ctx, roundEvery) == nil; {
		if reply, err = c.guarded(ctx, answer); err != nil {
			return false, err
		}
		if last := entryOf(reply.Responses[0]); last.GetModRevision() > call.Header.Revision {
			return string(last.Value) == stamp(version), nil
		}
	}
	return false, ErrNoPlanner
}

// attendance is the planner's side of the calls.
type attendance struct {
	client *Client
	since  time.Time
	calls  chan struct{}
}

// attend listens until ctx ends, if the store is an outside one.
func (p *planner) attend(ctx context.Context) (*attendance, error) {
	a := &attendance{client: p.client, since: time.Now(), calls: make(chan struct{}, 1)}
	if !p.outside {
		return a, nil
	}
	go retry(ctx, func() {
		_ = a.client.follow(ctx, a.client.small, clientv3.OpGet(callKey), &etcdserverpb.WatchCreateRequest{Key: []byte(callKey)}, func([]*mvccpb.KeyValue) error {
			signal(a.calls)
			return nil
		})
	})
	_, err := a.client.guarded(ctx, clientv3.OpPut(answerKey, ""))
	return a, err
}

// answer follows a round that has changed nothing.
func (a *attendance) answer(ctx context.Context, version shard.LayoutVersion) (err error) {
	if len(a.calls) > 0 && time.Since(a.since) >= lookAround {
		<-a.calls
		_, err = a.client.guarded(ctx, clientv3.OpPut(answerKey, stamp(version)))
	}
	return err
}
