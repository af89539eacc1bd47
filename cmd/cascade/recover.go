package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/admin/rescue"
	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
)

func newRecoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Rebuild a lost control store, or bring back shards that have no intact member",
		Long: `Rebuild an emptied or restored control store from the nodes, bring back shards
that have no intact member, or adopt a cluster whose folders were copied.

Start the control store and every node that you can, then run recover. It rebuilds
the store at once, as far as that provably loses nothing. For any shard that is
left it shows the copy that would go on, and what may be lost. These shards go on
only if you give both --members-stopped and --accept-loss, and then at new positions.

If all of a shard's members had stopped, they cannot know whether an earlier
--accept-loss let other nodes go on. A rebuild then lists the nodes that it knows,
and needs --no-other-nodes.

An old member that still runs, out of reach, could confirm writes that are then
lost. Make sure that none does. With --addr, the control store must belong to
that node's cluster.`,
		Example: `  cascade recover
  cascade recover --shard 7 --members-stopped --accept-loss`,
		Args: cobra.NoArgs,
	}
	var o rescue.Options
	cluster, f := newClusterFlag(cmd), cmd.Flags()
	needsNodesCredentials(cmd)
	f.StringSliceVar(&o.Control, "control", []string{control.DefaultListen}, controlHelp)
	f.DurationVar(&o.Wait, "wait", time.Minute, "how long to wait for the shards to take writes")
	shards := f.UintSlice("shard", nil, "only these `shards`, instead of all that wait")
	stopped := f.Bool("members-stopped", false, "confirm that every node that does not answer is stopped")
	f.BoolVar(&o.NoOtherNodes, "no-other-nodes", false, "confirm that the shards have had no nodes but those that recover lists")
	accepted := f.Bool("accept-loss", false, "accept the loss of writes that the promoted copy lacks")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if o.Credentials, err = auth.Load(cluster.credentials); err != nil {
			return err
		}
		if *accepted && !*stopped {
			return errors.New("accepting a loss needs both --members-stopped and --accept-loss; give neither to see what it would do")
		}
		for _, id := range *shards {
			if id >= shard.MaxShards {
				return fmt.Errorf("there is no shard %d", id)
			}
			o.Shards = append(o.Shards, shard.ID(id))
		}
		if f.Changed("addr") || os.Getenv("CASCADE_ADDR") != "" {
			router, err := cluster.router(cmd.Context())
			if err != nil {
				return err
			}
			o.Cluster = router.Layout().Cluster
			router.Close()
		}
		o.Stopped, o.Confirmed, o.Out = *stopped, *accepted, cmd.OutOrStdout()
		switch outcome, err := rescue.Run(cmd.Context(), o); {
		case outcome.Proposed > 0 && !o.Confirmed:
			fmt.Fprintln(o.Out, rescue.NextSteps)
			return err
		case outcome != rescue.Outcome{} || err != nil:
			return err
		case o.Confirmed:
			return errors.New("no shard needs recovery, and nothing was changed")
		}
		fmt.Fprintln(o.Out, "No shard needs recovery.")
		return nil
	}
	return cmd
}
