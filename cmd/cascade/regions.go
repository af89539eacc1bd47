package main

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// regionsAction does a command's work, and returns the layout whose regions are then shown.
type regionsAction func(ctx context.Context, store *control.Client, args []string) (*placement.Layout, error)

func newRegionsCommand() *cobra.Command {
	list := regionsCommand("regions", "List the regions and their round trips, or add a region", cobra.NoArgs,
		func(ctx context.Context, store *control.Client, _ []string) (*placement.Layout, error) {
			layout, err := store.Geography(ctx)
			if err != nil {
				return nil, fmt.Errorf("%w; check --control", err)
			}
			return layout, nil
		})
	list.Long = `List the cluster's regions and the round trips between them, or change that table.

A node starts only in a region that the cluster has, so add a region before its nodes.`
	list.Example = "  cascade regions add sa-east us-east=115ms eu-west=180ms\n  cascade regions set regions.json"
	list.AddCommand(
		regionsCommand("add NAME REGION=TIME...", "Add a region, given its round trip to each of the others", cobra.MinimumNArgs(1), addRegion),
		regionsCommand("set FILE", "Replace the table with one shaped like regions.json", cobra.ExactArgs(1), setRegions),
	)
	return list
}

func addRegion(ctx context.Context, store *control.Client, args []string) (*placement.Layout, error) {
	if strings.Contains(args[0], "=") {
		return nil, fmt.Errorf("give the new region's name before %s", args[0])
	}
	trips := map[shard.Region]time.Duration{}
	for _, arg := range args[1:] {
		region, text, _ := strings.Cut(arg, "=")
		if _, err := strconv.ParseFloat(text, 64); err == nil {
			text += "ms" // As in the table's file.
		}
		trip, err := time.ParseDuration(text)
		if err != nil {
			return nil, fmt.Errorf("%q is not a region and its round trip, such as eu-west=70ms", arg)
		}
		if _, twice := trips[shard.Region(region)]; twice {
			return nil, fmt.Errorf("the round trip to %s is given twice", region)
		}
		trips[shard.Region(region)] = trip
	}
	return store.Order(ctx, func(l *placement.Layout) error { return l.AddRegion(shard.Region(args[0]), trips) })
}

func setRegions(ctx context.Context, store *control.Client, args []string) (*placement.Layout, error) {
	table, err := devcluster.ReadDistances(args[0])
	if err != nil {
		return nil, err
	}
	return store.Order(ctx, func(l *placement.Layout) error { return l.SetDistances(table) })
}

func regionsCommand(use, short string, args cobra.PositionalArgs, act regionsAction) *cobra.Command {
	return withStore(&cobra.Command{Use: use, Short: short, Args: args}, func(cmd *cobra.Command, store *control.Client, _ control.Options, args []string) error {
		layout, err := act(cmd.Context(), store, args)
		if err != nil {
			return err
		}
		return printRegions(cmd.OutOrStdout(), layout)
	})
}

func printRegions(out io.Writer, layout *placement.Layout) error {
	nodes := map[shard.Region]int{}
	for _, n := range layout.Nodes {
		nodes[n.Region]++
	}
	w, regions := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0), layout.Regions()
	fmt.Fprint(w, "REGION\tNODES")
	for _, to := range regions {
		fmt.Fprintf(w, "\t%s", to)
	}
	for _, from := range regions {
		fmt.Fprintf(w, "\n%s\t%d", from, nodes[from])
		for _, to := range regions {
			fmt.Fprintf(w, "\t%v", layout.Distances.Between(from, to).Round(time.Microsecond))
		}
	}
	if fmt.Fprintln(w); len(layout.Distances.Regions) == 0 {
		fmt.Fprintln(w, "The cluster has no table, so any round trips above are assumed.")
	}
	return w.Flush()
}
