package devcluster

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"strings"
)

// Found runs "cascade control found", as Start does for a new folder. It gives up
// if a control member ends.
func (c *Cluster) Found(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, p := range c.Controls {
		exited := p.Exited()
		go func() {
			select {
			case <-exited:
				cancel(p.Crash())
			case <-ctx.Done():
			}
		}()
	}
	args := []string{"control", "found", "--control", strings.Join(c.ControlAddrs, ","), "--credentials="}
	if c.Credentials != nil {
		args[len(args)-1] += c.Credentials.Dir()
	}
	out, err := exec.CommandContext(ctx, c.Controls[0].Argv[0], args...).CombinedOutput()
	// The last start may have been cut short just after this step. The upgrade tests run releases that have no such step.
	if err == nil || bytes.Contains(out, []byte("already holds a cluster")) || bytes.Contains(out, []byte("unknown flag: --control")) {
		return nil
	}
	return cmp.Or(context.Cause(ctx), fmt.Errorf("found the cluster: %w: %s", err, bytes.TrimSpace(out)))
}
