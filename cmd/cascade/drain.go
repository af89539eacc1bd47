package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

func newDrainCommands() []*cobra.Command {
	retire := func(state placement.State) nodeOrder {
		return func(l *placement.Layout, nodes ...shard.NodeID) error { return l.Retire(state, nodes...) }
	}
	drain := nodeCommand("drain", "Empty nodes of their roles and copies", "Drained", retire(placement.Drained),
		placement.Drained, placement.Removing, placement.Removed)
	drain.Long = `Move every role off some nodes, and free their copies. No shard has fewer than
three members meanwhile. The nodes keep running, and forward Redis commands.
"cascade undrain" puts them back in service.

A restart needs no drain: a node that gets SIGTERM hands its roles over.` + interruptHelp
	drain.Example = "  cascade drain n4\n  cascade drain --region eu-west"
	var remove *cobra.Command
	removal := func(l *placement.Layout, nodes ...shard.NodeID) error {
		if remove.Flags().Changed("region") {
			return l.RemoveRegions(nodes...)
		}
		return l.Retire(placement.Removing, nodes...)
	}
	remove = nodeCommand("remove", "Drain nodes, and take them out of the cluster", "Removed, and safe to stop", removal,
		placement.Removing, placement.Removed)
	remove.Long = `Drain some nodes, and then take them out of the cluster. It works on nodes that
are down too. Their names stay barred until "cascade undrain".

If --region leaves only one region, writes are confirmed in that one from then on.` + interruptHelp
	undrain := nodeCommand("undrain", "Put drained or removed nodes back in service", "In service", (*placement.Layout).Restore,
		"", placement.Dead)
	undrain.Long = `Undo "cascade drain" or "cascade remove", finished or not. A removed node can be
given only by its name.` + interruptHelp
	return []*cobra.Command{drain, undrain, remove}
}

// nodeOrder is a change to some nodes, within placement.Layout.Edit.
type nodeOrder func(l *placement.Layout, nodes ...shard.NodeID) error

// nodeCommand returns a command that gives an order. That stands for as long as each node has one of the states.
func nodeCommand(name, short, outcome string, order nodeOrder, states ...placement.State) *cobra.Command {
	cmd := &cobra.Command{Use: name + " [NODE...]", Short: short}
	planner := newPlannerFlags(cmd)
	hosts := cmd.Flags().StringSlice("host", nil, "every node on these `hosts`")
	regions := cmd.Flags().StringSlice("region", nil, "every node in these `regions`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args)+len(*hosts)+len(*regions) == 0 {
			return errors.New("name some nodes, or give --host or --region")
		}
		var nodes []shard.NodeID
		change := func(l *placement.Layout) (err error) {
			if nodes, err = selectNodes(l, args, *hosts, *regions); err != nil {
				return err
			}
			return order(l, nodes...)
		}
		return planner.order(cmd, change, untilReached(&nodes, outcome, states))
	}
	return cmd
}

// untilReached waits for the nodes that an order has selected. It does not wait for one to be started.
func untilReached(selected *[]shard.NodeID, outcome string, states []placement.State) verdict {
	var busyAt time.Time
	return func(l *placement.Layout, p survey.Progress) (string, error) {
		nodes := *selected
		if busyAt.IsZero() {
			busyAt = time.Now()
		}
		if err := withdrawn(l, nodes, states); err != nil || slices.ContainsFunc(nodes, func(node shard.NodeID) bool { return pending(p, node) }) {
			busyAt = time.Now()
			return "", err
		}
		silent := slices.DeleteFunc(slices.Clone(nodes), func(node shard.NodeID) bool {
			_, admitted := l.Node(node)
			return (admitted || l.States[node] != "") && !slices.Contains(p.Silent, node)
		})
		switch {
		case len(silent) == 0:
			return fmt.Sprintf("%s: %s.", outcome, survey.Named("node", nodes)), nil
		case time.Since(busyAt) < restFor:
			return "", nil
		}
		return fmt.Sprintf("The order is stored, but there is no answer from %s. Each goes into service once it runs.", survey.Named("node", silent)), nil
	}
}

// withdrawn reports the nodes that have none of the states.
func withdrawn(l *placement.Layout, nodes []shard.NodeID, states []placement.State) error {
	others := slices.DeleteFunc(slices.Clone(nodes), func(node shard.NodeID) bool { return slices.Contains(states, l.States[node]) })
	if len(others) == 0 {
		return nil
	}
	return fmt.Errorf(`the order was not carried out, since another has replaced it for %s; see "cascade status"`, survey.Named("node", others))
}

// pending reports that a node has not yet reached its state.
func pending(p survey.Progress, node shard.NodeID) bool {
	return slices.Contains(p.Idle, node) || slices.Contains(p.Filling, node) ||
		slices.ContainsFunc(p.Leaving, func(d survey.Departure) bool { return d.Node == node })
}

func selectNodes(l *placement.Layout, names, hosts, regions []string) (nodes []shard.NodeID, err error) {
	for _, name := range names {
		nodes = append(nodes, shard.NodeID(name))
	}
	add := func(kind string, places []string, placeOf func(placement.Node) string) {
		for _, place := range places {
			before := len(nodes)
			for _, n := range l.Nodes {
				if placeOf(n) == place {
					nodes = append(nodes, n.ID)
				}
			}
			if len(nodes) == before {
				err = fmt.Errorf("no node has the %s %q", kind, place)
			}
		}
	}
	add("host", hosts, func(n placement.Node) string { return n.Host })
	add("region", regions, func(n placement.Node) string { return string(n.Region) })
	slices.Sort(nodes)
	return slices.Compact(nodes), err
}
