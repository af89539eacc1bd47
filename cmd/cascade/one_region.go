package main

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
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
		oneRegionCommand("allow", "Let a shard that reaches no other region carry on", true, allowedAtOnce),
		oneRegionCommand("forbid", "Require two regions again", false, untilForbidden(hearWithin)),
	)
	return cmd
}

func oneRegionCommand(name, short string, allowed bool, judge verdict) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs}
	planner := newPlannerFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		change := func(l *placement.Layout) error { l.Policy.OneRegion = allowed; return nil }
		return planner.orderPolicy(cmd, change, judge)
	}
	return cmd
}

func allowedAtOnce(*placement.Layout, survey.Progress) (string, error) {
	return `Shards that reach no other region now carry on in one. Run "cascade one-region forbid" when the others are back.`, nil
}

// untilForbidden waits for the nodes, since a primary without the order goes on in one region.
func untilForbidden(patience time.Duration) verdict {
	return untilHeard(patience, orderWords{
		effect: "writes need two regions", done: "Writes need two regions again.", meanwhile: "writes may still be confirmed in one region",
	})
}

// orderWords describe an order that each node follows by itself.
type orderWords struct {
	done      string // A sentence for when all nodes have it.
	effect    string // What holds on a node that has it,
	meanwhile string // and on one that does not.
}

// untilHeard waits until every node that answers has the layout with an order.
func untilHeard(patience time.Duration, says orderWords) verdict {
	var ordered shard.LayoutVersion
	var began time.Time
	return func(l *placement.Layout, progress survey.Progress) (string, error) {
		if began.IsZero() {
			ordered, began = l.Version, time.Now()
		}
		var behind []shard.NodeID
		unknown := slices.Clone(progress.Silent)
		for _, d := range progress.Leaving { // A silent one may still be a primary.
			if _, answers := progress.Layouts[d.Node]; !answers && !slices.Contains(unknown, d.Node) {
				unknown = append(unknown, d.Node)
			}
		}
		for _, node := range slices.Sorted(maps.Keys(progress.Layouts)) {
			switch version := progress.Layouts[node]; {
			case l.GroupOf(node) == placement.NoGroup:
			case version == 0:
				unknown = append(unknown, node)
			case version < ordered:
				behind = append(behind, node)
			}
		}
		switch {
		case len(behind)+len(unknown) == 0:
			return says.done, nil
		case len(behind) == 0:
			return fmt.Sprintf("The order is stored, and %s wherever it has arrived. That is unknown for %s, for lack of an answer.", says.effect, survey.Named("node", unknown)), nil
		case time.Since(began) < patience:
			return "", nil
		}
		return "", fmt.Errorf("the order stands, but has not reached %s, where %s; check the links to the control store", survey.Named("node", behind), says.meanwhile)
	}
}
