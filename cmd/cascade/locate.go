package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
)

func newLocateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "locate KEY",
		Short: "Show a key's shard, sync set and tree, and why it is stale",
		Long: `Show the shard that holds KEY, its newest sync set, and the parent that each
follower uses now. If copies are stale, say where in the tree the trouble starts.
It answers within two seconds, also while other nodes or the control store are down.

If none of the shard's nodes answers in time, it fails. From very far away, give a
longer --timeout.`,
		Args: cobra.ExactArgs(1),
	}
	cluster := newClusterFlag(cmd)
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	timeout := cmd.Flags().Duration("timeout", 2*time.Second, "the longest that the command may take")
	addDatabaseFlag(cmd, "the `number` of the key's database")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *timeout < 2*locateSpare {
			return fmt.Errorf("--timeout must be at least %v, not %v", 2*locateSpare, *timeout)
		}
		end := time.Now().Add(*timeout)
		ctx, cancel := context.WithDeadline(cmd.Context(), end.Add(-locateLeastSpare))
		defer cancel()
		router, err := cluster.surveyRouter(ctx)
		if err != nil {
			return err
		}
		defer router.Close()
		ctx, cancel = context.WithTimeout(ctx, max(time.Until(end)-locateSpare, 2*router.Reach()))
		defer cancel()
		key, _ := databaseOf(cmd).Store([]byte(args[0]))
		id := shard.Of(key, router.Layout().Shards())
		answers := survey.UnderNewest(ctx, router, func(ctx context.Context, router *route.Router) *survey.Survey { return survey.Shard(ctx, router, id) })
		if len(answers.Status) == 0 {
			holder := router.Layout().Holders(id)[0]
			return fmt.Errorf("none of the %d nodes of shard %d answered; if they are only far away, give a longer --timeout\n%s: %s",
				len(answers.Silent), id, holder, answers.Silent[holder])
		}
		if *asJSON {
			return printDocument(cmd.OutOrStdout(), answers.Locate(id))
		}
		answers.DrawTree(cmd.OutOrStdout(), id)
		fmt.Fprintln(cmd.OutOrStdout())
		answers.ExplainFreshness(cmd.OutOrStdout(), id)
		return nil
	}
	return cmd
}
