package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/cluster/control"
)

func newAbandonCommand() *cobra.Command {
	return withStore(&cobra.Command{
		Use:   "abandon",
		Short: "Give up the cluster that an emptied control store has lost",
		Long: `An emptied control store founds no new cluster while nodes of the earlier one have
data, and halts a new one if such nodes appear later. "cascade recover" brings the
earlier cluster back. This command gives it up instead, and lets the new one run.

Stop the earlier cluster's nodes first, or they go on taking writes.`,
		Args: cobra.NoArgs,
	}, func(cmd *cobra.Command, store *control.Client, _ control.Options, _ []string) error {
		if err := store.Abandon(cmd.Context()); err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), "The earlier cluster is given up. Start any node of the new one that has stopped.")
		return nil
	})
}
