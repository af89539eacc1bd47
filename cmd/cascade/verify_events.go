package main

import (
	"math/rand/v2"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/lab/verify"
	"github.com/cascade-kv/cascade/internal/lab/verify/faults"
)

func newVerifyEventsCommand() *cobra.Command {
	var d verify.Drill
	cmd := &cobra.Command{
		Use:   "events [EVENT...]",
		Short: "Count how often reboots, losses of power and lost machines need an operator",
		Long: `Each trial starts a cluster in three regions, with a control member on one machine
of each, and plays one event under a light load. It needs an operator if some
shard takes no write for 20 s. The missing machines are then started, and the
record is checked for lost writes and wrong answers.

It exits with 0 only if every record is right, and no trial needed an operator.
The events with a * may need one, unless --no-snapshot-restores is given.

Events:
` + eventList(),
		RunE: func(cmd *cobra.Command, events []string) error {
			d.Events, d.Out, d.Log = events, cmd.OutOrStdout(), newLogger(cmd)
			if !cmd.Flags().Changed("seed") {
				d.Seed = uint64(rand.Uint32())
			}
			return d.Run(cmd.Context())
		},
		Args: cobra.ArbitraryArgs,
	}
	flags := cmd.Flags()
	flags.IntSliceVar(&d.Sizes, "nodes", []int{5, 9, 20}, "the sizes of cluster to try")
	flags.IntVar(&d.Trials, "trials", 1, "trials of each event and size")
	flags.IntVar(&d.Parallel, "parallel", 1, "clusters to run at a time")
	flags.Uint64Var(&d.Seed, "seed", 0, "decides the load and the victims (default: drawn at random)")
	flags.BoolVar(&d.Cluster.NoSnapshotRestores, noRestoresFlag, false, noRestoresHelp)
	return cmd
}

func eventList() string {
	var lines []string
	for _, event := range faults.Events() {
		line := "  " + event.Name
		if event.MayWait {
			line += " *"
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\n")
}
