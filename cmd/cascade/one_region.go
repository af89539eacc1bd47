package main

import (
	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/survey"
)

func newOneRegionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "one-region",
		Short: "Allow or forbid confirming writes that only one region holds",
		Long: `In a cluster of several regions, a shard confirms a write only when two regions
have it on disk. A shard that can reach no second region waits.

"allow" lets such a shard carry on in one region. Writes that it confirms
meanwhile are lost if that region is lost. It takes a member in another region
again as soon as one answers. The order stands until "forbid".`,
		Args: cobra.NoArgs,
	}
	cmd.AddCommand(
		oneRegionCommand("allow", "Let a shard that reaches no other region carry on", true,
			`Shards that reach no other region now carry on in one. Run "cascade one-region forbid" when the others are back.`),
		oneRegionCommand("forbid", "Require two regions again", false, "Writes need two regions again."),
	)
	return cmd
}

func oneRegionCommand(name, short string, allowed bool, outcome string) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs}
	planner := newPlannerFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		change := func(l *placement.Layout) error { l.Policy.OneRegion = allowed; return nil }
		return planner.order(cmd, change, func(*placement.Layout, survey.Progress) (string, error) { return outcome, nil })
	}
	return cmd
}
