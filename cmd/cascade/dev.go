package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/lab/bench"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
)

func newDevCommand() *cobra.Command {
	o := devcluster.Options{DefaultPort: defaultBasePort, GatewaysPerRegion: 1}
	var demo bool
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole cluster on this machine",
		Long: `Run a cluster on loopback, one process for each node and a gateway in each region,
until Ctrl-C. A line that starts with "ready" appears once every shard takes writes and
every follower serves.

DIR/cluster.json lists each process's pid, addresses and command line. A process
that dies is not restarted, so that you can try failures. Run again on the same
folder, dev brings the same cluster back.`,
		Example: `  cascade dev --demo
  cascade dev --nodes 63 --shards 86 --wan deploy/regions.json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := settleShape(cmd, &o); err != nil {
				return err
			}
			return runDev(cmd.Context(), o, demo, cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f := cmd.Flags()
	f.StringVar(&o.Dir, "dir", defaultDataDir, "`folder` for all data and logs")
	addShapeFlags(cmd, &o)
	f.IntVar(&o.Controls, "controls", 0, "members of the control store (default 1)")
	f.IntVar(&o.BasePort, "base-port", 0, "first of 4*nodes+16 ports (default 7000)")
	f.Var((*logTime)(&o.KeepLog), "keep-log", keepLogHelp)
	f.BoolVar(&demo, "demo", false, "show the cluster working under traffic once it is ready")
	return cmd
}

func runDev(ctx context.Context, o devcluster.Options, demo bool, out, errOut io.Writer) error {
	began := time.Now()
	c, err := devcluster.Start(ctx, o)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	defer c.Dismiss()
	fmt.Fprintf(out, "started %d nodes with %d shards; see %s\n", len(c.Nodes), c.Spec.Shards, filepath.Join(c.Dir, "cluster.json"))
	if c.Master != "" {
		fmt.Fprintf(out, "clients need: export CASCADE_CREDENTIALS=%s\n", c.ClientCredentials())
	}
	if err := awaitDev(ctx, c, errOut); err != nil || ctx.Err() != nil {
		return err
	}
	first := c.Nodes[0]
	fmt.Fprintf(out, "ready in %.1f s: addr %s, gateway %s, RESP %s, dashboard %s\n",
		time.Since(began).Seconds(), first.Addr, c.Gateways[0].RESP, first.RESP, first.URL)

	var wg sync.WaitGroup
	for _, p := range c.Processes() {
		wg.Go(func() {
			select {
			case <-ctx.Done():
			case <-p.Exited():
				fmt.Fprintf(errOut, "%s ended (%s) and stays down; its log is %s\n", p.Name, p.Outcome(), p.Log)
			}
		})
	}
	if demo {
		if err := bench.Demo(ctx, c.Addr(), c.Credentials, out); err != nil && ctx.Err() == nil {
			fmt.Fprintln(errOut, "the demo stopped:", err)
		}
	}
	<-ctx.Done()
	wg.Wait()
	return nil
}

// awaitDev waits for readiness without a limit, since an operator may be about
// to run recover, and says what it is waiting for.
func awaitDev(ctx context.Context, c *devcluster.Cluster, out io.Writer) error {
	command := "cascade recover --control " + strings.Join(c.ControlAddrs, ",")
	if c.Credentials != nil {
		command += " --credentials " + c.Credentials.Dir()
	}
	if c.Copied {
		fmt.Fprintf(out, "This folder is a copy, so no node can vouch for its disk and the shards will wait.\nTo adopt it, leave this running and run: %s\n", command)
	}
	for {
		wait, cancel := context.WithTimeout(ctx, explainEvery)
		err := c.WaitReady(wait)
		cancel()
		var notReady *devcluster.NotReadyError
		if !errors.As(err, &notReady) {
			return err
		}
		if ctx.Err() != nil {
			return nil
		}
		fmt.Fprintf(out, "waiting: %v\n  \"cascade status --addr %s\" says more.\n", err, c.Addr())
		if c.Resumed {
			fmt.Fprintf(out, "  If shards have no intact member, run: %s\n", command)
		}
	}
}
