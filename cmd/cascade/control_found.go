package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/cluster/control"
)

func newFoundCommand() *cobra.Command {
	return withStore(&cobra.Command{
		Use:   "found",
		Short: "Found a new cluster in an empty control store",
		Long: `Found a new, empty cluster. Its shards are placed once --nodes nodes have
registered. The command waits up to 30 s for the control store to start.

Run it once, by hand. An emptied store looks just like a new one, so a start-up
script that ran this would replace a cluster that "cascade recover" can bring back.`,
		Example: "  cascade control found --control 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000",
		Args:    cobra.NoArgs,
	}, func(cmd *cobra.Command, store *control.Client, _ control.Options, _ []string) error {
		cluster, err := store.Found(cmd.Context())
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Founded cluster %s. Its shards are placed once enough nodes have registered.\n", cluster)
		}
		return err
	})
}
