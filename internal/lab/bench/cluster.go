package bench

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
)

// WithCluster starts a cluster, waits until it is ready, and stops it when use
// returns. Without shape.Dir it uses a temporary folder, and removes it. A process
// that crashes is an error.
func WithCluster(ctx context.Context, shape devcluster.Options, opts Options, use func(*devcluster.Cluster) error) error {
	temporary := shape.Dir == ""
	if temporary {
		dir, err := os.MkdirTemp("", "cascade-bench-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		shape.Dir = dir
	}
	c, err := devcluster.Start(ctx, shape)
	if err != nil {
		return err
	}
	defer func() {
		if temporary { // Nothing is worth a handover or a flush.
			for _, p := range c.Processes() {
				p.Kill()
			}
		}
		c.Stop()
	}()
	opts.Say("starting %d nodes with %d shards in %s", len(c.Nodes), c.Spec.Shards, c.Dir)
	starting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := c.WaitReady(starting); err != nil {
		return fmt.Errorf("starting a cluster: %w", err)
	}
	return errors.Join(use(c), c.Crashes())
}
