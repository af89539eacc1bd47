package control

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAMemberThatRanOnTakesNoSwapAheadOfTheOthersRestarts(t *testing.T) {
	t.Parallel()
	members, stops := make([]Member, 3), make([]func(), 3)
	var peers []string
	for i := range members {
		members[i] = newMember(t, placement.Spec{Nodes: 3, Shards: 1})
		members[i].Name = fmt.Sprint("c", i)
		peers = append(peers, members[i].Name+"="+members[i].PeerListen)
	}
	for i := range members {
		members[i].Members = peers
		stops[i] = serve(t, members[i])
	}
	c := dial(t, Options{Endpoints: []string{members[0].Listen}})
	join(t, c, 0, 3)
	watch(t, c)(3)
	first := readAll(t, c, 1)
	cluster, err := c.Cluster(t.Context())
	must(t, err)
	stops[1]()
	stops[2]()

	for range 8 { // Some swap is on its way when the quorum returns.
		background(t, func(ctx context.Context) {
			retry(ctx, func() { _, _ = c.SwapConfigs(ctx, NoRestart, successors(first, pair...)) })
		})
	}
	serve(t, members[1])
	serve(t, members[2])
	var last Restart
	readLast := func(through *Client) error {
		reply, err := through.guarded(t.Context(), clientv3.OpGet(restartKey))
		if err != nil {
			return err
		}
		if last = Restart(valueOf(reply.Responses[0])); last == NoRestart {
			return errors.New("a restart is not recorded")
		}
		return nil
	}
	for _, restarted := range members[1:] { // Each serves once it has recorded a restart, which the two may share.
		own := dial(t, Options{Endpoints: []string{restarted.Listen}, Cluster: cluster})
		eventually(t, func() error { return readLast(own) })
	}
	if now := readAll(t, c, 1)[0]; now.Epoch != 1 {
		t.Fatalf("%+v was stored by a swap that knew of no restart", now)
	}
	eventually(t, func() error {
		// A member that is starved of processor time records that as one more restart.
		if err := readLast(c); err != nil {
			return err
		}
		got, err := c.SwapConfigs(t.Context(), last, successors(first, pair...))
		if err == nil && got[0].Epoch != 2 {
			err = fmt.Errorf("a swap that knows of the restart left %+v", got)
		}
		return err
	})
}

func TestAForgottenLayoutIsNoticed(t *testing.T) {
	t.Parallel()
	m, c, _ := placed(t, 1)
	stored, err := c.Layout(t.Context())
	must(t, err)
	newer, rival, encodedOtherwise := *stored, *stored, *stored
	newer.Version += 100
	rival.States = map[shard.NodeID]placement.State{"n0": placement.Dead}
	encodedOtherwise.Fanout++
	for _, have := range []struct {
		*placement.Layout
		want error
	}{{stored, nil}, {&encodedOtherwise, nil}, {&newer, ErrLost}, {&rival, ErrLost}} {
		node := dialLone(t, Options{Endpoints: []string{m.Listen}, Cluster: stored.Cluster})
		if have.want != nil {
			background(t, func(ctx context.Context) { node.WatchLayout(ctx, have.Layout, func(*placement.Layout) {}) })
		} else {
			_, _, err := node.renewLayout(t.Context(), have.Layout)
			must(t, err)
		}
		eventually(t, func() error {
			if _, err := node.guarded(t.Context()); !errors.Is(err, have.want) {
				return errors.Join(fmt.Errorf("a node with %+v should get %w", have.Layout, have.want), err)
			}
			return nil
		})
	}
}

func TestWatermarksOnlyRise(t *testing.T) {
	t.Parallel()
	_, c, _ := placed(t, 1)
	at := func(position shard.Position) shard.Point {
		return shard.Point{Position: position, Epoch: 1, Hash: 1<<64 - 1}
	}
	for _, step := range []struct{ give, want shard.Point }{{}, {at(9), at(9)}, {at(8), at(9)}, {at(10), at(10)}, {want: at(10)}} {
		held, err := c.RaiseWatermarks(t.Context(), []Watermark{{Point: step.give}, {Shard: 1}})
		if must(t, err); held[0].Point != step.want || held[1] != (Watermark{Shard: 1}) {
			t.Errorf("%+v left %+v", step.give, held)
		}
	}
}

func TestASwapThatMeetsAnUnknownRestartRenewsTheWatch(t *testing.T) {
	t.Parallel()
	_, c, _ := placed(t, 1)
	must(t, c.WaiveVouching(t.Context()))
	var heard atomic.Int32
	background(t, func(ctx context.Context) {
		c.WatchRestarts(ctx, func(Restart) error { heard.Add(1); return nil })
	})
	for times := range int32(2) {
		eventually(t, func() error {
			if heard.Load() <= times {
				return fmt.Errorf("the last restart was read %d times", heard.Load())
			}
			return nil
		})
		_, err := c.SwapConfigs(t.Context(), NoRestart, successors(readAll(t, c, 1), pair...))
		must(t, err)
	}
}

func TestSwapsThatMeetAnUnknownRestartDoNotKeepItFromBeingRead(t *testing.T) {
	t.Parallel()
	_, c, _ := placed(t, 1)
	must(t, c.WaiveVouching(t.Context()))
	swaps := successors(readAll(t, c, 1), pair...)
	_, err := c.SwapConfigs(t.Context(), NoRestart, swaps)
	must(t, err)
	background(t, func(ctx context.Context) {
		for ctx.Err() == nil { // A primary that cannot commit repeats its swap faster than a watch is renewed.
			_, _ = c.SwapConfigs(ctx, NoRestart, swaps)
		}
	})
	var heard atomic.Bool
	background(t, func(ctx context.Context) {
		c.WatchRestarts(ctx, func(last Restart) error { heard.Store(last == waived); return nil })
	})
	eventually(t, func() error {
		if !heard.Load() {
			return errors.New("the last restart was never read")
		}
		return nil
	})
}
