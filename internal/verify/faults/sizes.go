package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/devcluster"
	"github.com/cascade-kv/cascade/internal/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wal"
	"github.com/cascade-kv/cascade/internal/wire"
)

// logsAtOnce bounds the memory that measuring takes.
const logsAtOnce = 4

// shardSizes has the bytes that a new copy of each shard takes: its state, and its donor's log.
type shardSizes []int64

// measure takes the longest log of each shard, since any holder may be the donor.
// Nodes in down are not asked.
func (n *nemesis) measure(down ...*devcluster.Node) shardSizes {
	layout := n.router.Layout()
	states, logs := make(shardSizes, layout.Shards()), make(shardSizes, layout.Shards())
	var mu sync.Mutex
	var weighing errgroup.Group
	weighing.SetLimit(logsAtOnce)
	for _, node := range n.others(down...) {
		weighing.Go(func() error {
			state, log := make(shardSizes, len(states)), make(shardSizes, len(logs))
			// A segment may be trimmed while it is read.
			err := n.within(failoverLimit, func() error {
				return errors.Join(n.weighStates(node, state), weighLog(node, layout.Cluster, log))
			})
			mu.Lock()
			defer mu.Unlock()
			for id := range states {
				states[id], logs[id] = max(states[id], state[id]), max(logs[id], log[id])
			}
			return err
		})
	}
	if err := weighing.Wait(); err != nil {
		n.log.Warn("some data was not measured, and adds no time to the change", "error", err)
	}
	for id := range states {
		states[id] += logs[id]
	}
	return states
}

// weighStates sets the sizes of the shards that a node leads.
func (n *nemesis) weighStates(node *devcluster.Node, sizes shardSizes) error {
	result := n.router.Do(n.ctx, &wire.Request{Verb: wire.Weigh}, route.Plan{Node: node.ID, Timeout: failoverLimit})
	if result.Err != nil {
		return errors.New(result.Err.Reason)
	}
	var pulse wire.Pulse
	if err := json.Unmarshal(result.Response.Document, &pulse); err != nil {
		return err
	}
	for id, bytes := range pulse.Sizes {
		sizes[id] = int64(bytes)
	}
	return nil
}

// weighLog sets sizes to the bytes of the entries in a node's log. The size of its files
// will not do: they also hold padding, and the entries of copies that were freed.
func weighLog(node *devcluster.Node, cluster shard.ClusterID, sizes shardSizes) error {
	memory, err := copyToMemory(filepath.Join(node.Dir, "log"))
	if err != nil {
		return err
	}
	log, err := wal.Open(wal.Options{FS: memory, Dir: "/", Cluster: cluster, BeforeRepair: func(reason error) error { return reason }})
	if err != nil {
		return err
	}
	defer log.Close()
	for _, id := range log.Shards() {
		var bytes int64
		for extent := log.Extent(id); extent.Base.Position < extent.Last.Position; {
			entries, err := log.Read(id, extent.Base.Position+1, extent.Last.Position, 1<<20)
			if err != nil {
				return fmt.Errorf("%s: %w", node.ID, err)
			}
			for _, e := range entries {
				bytes, extent.Base = bytes+int64(len(e.Bytes())), e.Point
			}
		}
		sizes[id] = bytes
	}
	return nil
}

// copyToMemory copies a log that is in use. The head comes first, so that it claims
// no more than the segments have.
func copyToMemory(dir string) (vfs.FS, error) {
	names, err := files(dir)
	if err != nil {
		return nil, err
	}
	memory := vfs.NewMem()
	for _, name := range slices.Backward(names) {
		data, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			return nil, err
		}
		f, err := memory.Create(name, vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, err
		}
		_, err = f.Write(data) // In one piece, since a file in memory is slow to grow.
		if err := errors.Join(err, f.Close()); err != nil {
			return nil, err
		}
	}
	return memory, nil
}
