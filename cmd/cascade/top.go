package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/server/dashboard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

func newTopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "top",
		Short: "List the hottest shards and keys",
		Long: `Watch the cluster for a moment, and list its hottest shards and keys. Writes to
a shard are counted. Reads and keys are estimated from a sample, which a longer
--interval improves. A scan counts for its prefix.`,
		Args: cobra.NoArgs,
	}
	cluster := newClusterFlag(cmd)
	rows := cmd.Flags().IntP("rows", "n", 10, "shards and keys to list")
	interval := cmd.Flags().Duration("interval", 2*time.Second, "how long to watch for each list")
	follow := cmd.Flags().BoolP("follow", "f", false, "keep listing until interrupted")
	asJSON := cmd.Flags().Bool("json", false, "print the dashboard's whole overview as JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *rows < 1 || *rows > dashboard.MaxHot {
			return fmt.Errorf("--rows must be from 1 to %d, not %d", dashboard.MaxHot, *rows)
		}
		if *interval < minTopInterval || *interval > maxTopInterval {
			return fmt.Errorf("--interval must be from %v to %v, not %v", minTopInterval, maxTopInterval, *interval)
		}
		ctx, out := cmd.Context(), cmd.OutOrStdout()
		router, err := cluster.surveyRouter(ctx)
		if err != nil {
			return err
		}
		defer router.Close()
		var watcher dashboard.Watcher
		watcher.Look(ctx, router) // Starts each node's period.
		for again := true; again && err == nil; again = *follow {
			_ = clock.Sleep(ctx, *interval)
			overview := watcher.Look(ctx, router)
			switch {
			case ctx.Err() != nil:
				return nil
			case *asJSON:
				err = printDocument(out, overview)
			default:
				if overview.PrintTop(out, *rows); *follow {
					fmt.Fprintln(out)
				}
			}
		}
		return err
	}
	return cmd
}
