package faults

import (
	"context"
	"fmt"
	"os/exec"
	"strings"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
)

// command is a command as an operator gives it. Ending ctx kills it.
func command(ctx context.Context, c *devcluster.Cluster, args ...string) *exec.Cmd {
	if dir := c.Credentials.Dir(); dir != "" {
		args = append(args, "--credentials", dir)
	}
	return exec.CommandContext(ctx, c.Nodes[0].Argv[0], args...)
}

func addrFlag(c *devcluster.Cluster) string { return "--addr=" + strings.Join(c.Addrs(), ",") }

// cascade runs a command, whose output goes into any error.
func cascade(ctx context.Context, c *devcluster.Cluster, args ...string) error {
	out, err := command(ctx, c, args...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("cascade %s: %w: %s", strings.Join(args, " "), err, out)
	}
	return nil
}

// operate runs a command on the control store, and repeats it as its errors advise.
func (n *nemesis) operate(args ...string) {
	claim := fmt.Sprintf("`cascade %s` succeeds within %v", strings.Join(args, " "), healLimit)
	n.expect(claim, n.within(healLimit, func() error {
		err := cascade(n.ctx, n.cluster, append(args, "--control", strings.Join(n.cluster.ControlAddrs, ","))...)
		if err != nil {
			n.log.Info("a command must be repeated", "error", err)
		}
		return err
	}))
}
