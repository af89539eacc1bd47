package main

import (
	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
)

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say what is wrong with a cluster, and summarise it",
		Long: `Ask every node how it is. Problems come first, each with what to do about it.
The control store is not needed.

Without --json, exits with 5 if some shard refuses writes or reads.`,
		Args: cobra.NoArgs,
	}
	cluster := newClusterFlag(cmd)
	asJSON := cmd.Flags().Bool("json", false, "print JSON, with every node and shard")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		router, err := cluster.surveyRouter(cmd.Context())
		if err != nil {
			return err
		}
		defer router.Close()
		answers := survey.WithControlStore(cmd.Context(), router, survey.All)
		answers.AskLoads(cmd.Context(), router)
		summary := answers.Summarise()
		if *asJSON {
			return printDocument(cmd.OutOrStdout(), summary)
		}
		if summary.Print(cmd.OutOrStdout()); summary.HasOutage() {
			return errOutage
		}
		return nil
	}
	return cmd
}
