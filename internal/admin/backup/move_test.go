package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// One backup is held in the middle of its shards until half of them have moved. Others
// are taken one after another meanwhile, by a client that was dialled before.
func TestBackupsWhileShardsMove(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Spares: 4, Shards: 4})
	client, err := cascade.Dial(t.Context(), cluster.Addr(), cascade.Options{})
	must(t, err)
	defer client.Close()
	var h history
	for i := range 40 {
		w := acked{key: fmt.Sprint("large", i), value: strings.Repeat("v", 800_000)}
		w.Written, err = client.Put(t.Context(), w.key, []byte(w.value))
		must(t, err)
		h.writes = append(h.writes, w)
	}
	var others sync.WaitGroup
	moving, moved := context.WithCancel(t.Context())
	defer others.Wait()
	defer moved()
	others.Go(func() {
		for moving.Err() == nil {
			if err := h.write(t.Context(), client); err != nil {
				t.Error(err)
				return
			}
		}
	})
	var mu sync.Mutex
	backups := map[string]*Manifest{}
	backUp := func(c *Cluster) *Manifest {
		before, dir := h.soFar(), t.TempDir()
		m, err := c.Backup(t.Context(), depot.Folder(dir), false)
		if err != nil {
			t.Error(err)
			return nil
		}
		if slices.ContainsFunc(before, func(w acked) bool { return m.Shards[w.Shard].Position < w.Position }) {
			t.Errorf("%s lacks a write that was acknowledged before it began", dir)
		}
		mu.Lock()
		defer mu.Unlock()
		backups[dir] = m
		return m
	}
	looping, idle := connect(t, cluster, ""), connect(t, cluster, "")
	held := midway(connect(t, cluster, ""), 100_000, func(shard.NodeID) {
		others.Go(func() {
			for moving.Err() == nil && backUp(looping) != nil {
				time.Sleep(500 * time.Millisecond)
			}
		})
		if err := double(t.Context(), cluster); err != nil {
			t.Error(err)
		}
	})
	if backUp(held); len(held.failed) > 0 {
		t.Errorf("nodes that gave shards away are taken for failed: %v", held.failed)
	}
	moved()
	others.Wait()
	// This client has not heard of the moves.
	if m := backUp(idle); m != nil {
		for _, p := range m.Shards {
			if at, err := client.Locate(t.Context(), p.Shard); err != nil || !slices.Contains(at.Followers, p.Node) {
				t.Errorf("shard %d came from %s, with %v: %v", p.Shard, p.Node, at, err)
			}
		}
	}
	for dir, m := range backups {
		saved(t, dir).mustEqual(t, h.at(m))
	}
}

// double starts the spares, and waits until the old nodes have freed the shards that moved to them.
func double(ctx context.Context, cluster *devcluster.Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	store, err := control.Dial(control.Options{Endpoints: cluster.ControlAddrs})
	if err != nil {
		return err
	}
	defer store.Close()
	for err = cluster.Grow(); err == nil; err = clock.Sleep(ctx, 100*time.Millisecond) {
		l, err := store.Order(ctx, func(l *placement.Layout) error { l.Policy.Rate = 64 << 20; return nil })
		if err == nil && len(l.Groups) > 1 && 2*len(l.ShardsOf("n0")) == l.Shards() && len(l.Unsettled()) == 0 {
			return clock.Sleep(ctx, time.Second)
		}
	}
	return err
}
