package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/cluster/control"
)

func newLevelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "level",
		Short: "Hold the feature level during an upgrade, or let it rise",
		Long: `A cluster's feature level rises by itself once every node and control member runs a
release that supports it. From then on the older release is refused. Hold the level
before an upgrade to keep the way back open. "cascade status" shows the level.`,
	}
	cmd.AddCommand(
		newHoldCommand("hold", "Keep the feature level from rising", true,
			"The feature level is held at %s. A release that supports that level can still take part.\n"),
		newHoldCommand("release", "Let the feature level rise again", false,
			"The feature level may rise from %s, once every node and control member supports a higher one.\n"),
	)
	return cmd
}

func newHoldCommand(use, short string, hold bool, done string) *cobra.Command {
	return withStore(&cobra.Command{Use: use, Short: short, Args: cobra.NoArgs},
		func(cmd *cobra.Command, store *control.Client, _ control.Options, _ []string) error {
			level, err := store.HoldLevel(cmd.Context(), hold)
			if err != nil {
				return err
			}
			at := fmt.Sprint(level)
			if level == 0 {
				at = "that of the nodes, which this store does not know yet"
			}
			fmt.Fprintf(cmd.OutOrStdout(), done, at)
			return nil
		})
}
