package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/placement"
)

const (
	noRestoresFlag = "no-snapshot-restores"
	noRestoresHelp = "say that no disk or memory of the cluster's machines is ever put back in place, so that one member's disk can recover a shard"
)

func newSetCommand() *cobra.Command {
	var noRestores bool
	cmd := &cobra.Command{
		Use:   "set --no-snapshot-restores[=false]",
		Short: "Say whether the cluster's machines are ever restored from snapshots",
		Long: `A disk that was restored in place from a snapshot looks like one that lost power.
So after a loss of power a shard waits for its other members, and in a small
group for its followers, since only they could show the difference.

--no-snapshot-restores says that no disk or memory of a node or a control member
is ever put back in place. One member's disk then recovers a shard, and shards
that wait go on. Emptied, damaged and copied folders are still found out. But a
snapshot that is restored in place can then lose confirmed writes.

--no-snapshot-restores=false takes that back, also if control members have the
flag. Restore only snapshots that were taken after it.`,
		Args: cobra.NoArgs,
	}
	planner := newPlannerFlags(cmd)
	cmd.Flags().BoolVar(&noRestores, noRestoresFlag, false, noRestoresHelp)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !cmd.Flags().Changed(noRestoresFlag) {
			return errors.New("give --no-snapshot-restores, or --no-snapshot-restores=false")
		}
		word, says := placement.RestoresPossible, orderWords{
			effect: "recoveries guard against restored snapshots", done: "Recoveries guard against restored snapshots.", meanwhile: "a restored disk may still be trusted",
		}
		if noRestores {
			word, says = placement.NoRestores, orderWords{
				effect: "one member's disk recovers a shard", done: "One member's disk now recovers a shard. Restore no snapshot in place.", meanwhile: "shards may still wait",
			}
		}
		change := func(l *placement.Layout) error { return l.SetRestores(word) }
		return planner.orderPolicy(cmd, change, untilHeard(hearWithin, says))
	}
	return cmd
}
