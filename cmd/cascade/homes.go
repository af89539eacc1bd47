package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/textfile"
)

func newTagCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "tag REGION ID",
		Short: "Print a tag whose keys are written in a region",
		Long: `Print a tag, without braces, whose primary is in the home of REGION. The same
region and id give the same tag for the cluster's life. See "cascade homes --help".`,
		Example: `  cascade put "{$(cascade tag eu-west u42)}:profile" ada`,
		Args:    cobra.ExactArgs(2),
	}
	cmd.RunE = newClusterFlag(cmd).withClient(func(cmd *cobra.Command, client *cascade.Client, args []string) error {
		tag, err := client.Tag(cmd.Context(), shard.Region(args[0]), args[1])
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), tag)
		}
		return err
	})
	return cmd
}

func homesFlag(cmd *cobra.Command, homes *[]shard.Region) {
	cmd.Flags().Func("homes", "give these `regions`, or \"all\", homes: slots whose primaries are kept there", func(list string) error {
		*homes = append(*homes, splitRegions(list)...)
		return nil
	})
}

func splitRegions(lists ...string) (regions []shard.Region) {
	for name := range strings.SplitSeq(strings.Join(lists, ","), ",") {
		regions = append(regions, shard.Region(strings.TrimSpace(name)))
	}
	return regions
}

func newHomesCommand() *cobra.Command {
	list := homesCommand("homes", "List the regions' homes, add one, or point one at another region", cobra.NoArgs, nil)
	list.Long = `List the cluster's homes, or change them. A home is a run of slots whose primaries
are kept in one region. "cascade tag" and CS.TAG give tags that hash there.

A home's name and slots never change, and it cannot be removed, since keys hold its tags.
Only a restore, which needs an empty cluster, replaces the homes with its backup's.
Every node must be running while one is added.
"cascade status" shows the shards that have not arrived yet.`
	list.Example = "  cascade homes add all\n  cascade homes point eu-west eu-central"
	list.AddCommand(
		homesCommand("add REGION...", `Give homes to some regions, or to "all"`, cobra.MinimumNArgs(1),
			func(l *placement.Layout, args []string) ([]shard.Region, error) {
				names := splitRegions(args...)
				return names, l.AddHomes(names...)
			}),
		homesCommand("point HOME REGION", "Move a home's primaries to a region; its tags stay the same", cobra.ExactArgs(2),
			func(l *placement.Layout, args []string) ([]shard.Region, error) {
				return nil, l.PointHome(shard.Region(args[0]), shard.Region(args[1]))
			}),
		homesCommand("import FILE", `Give another cluster's tags, from the output of its "cascade homes --json"`, cobra.ExactArgs(1), importHomes),
	)
	return list
}

// homesOrder changes a layout, and returns the homes that must give tags before the command succeeds.
type homesOrder func(l *placement.Layout, args []string) (wanted []shard.Region, err error)

func importHomes(l *placement.Layout, args []string) ([]shard.Region, error) {
	text, err := textfile.Read(args[0])
	if err != nil {
		return nil, err
	}
	var homes shard.Homes
	if err := json.Unmarshal(text, &homes); err != nil {
		return nil, fmt.Errorf(`%s is not the output of "cascade homes --json": %w`, args[0], err)
	}
	own := l.AllHomes()
	if err := l.AdoptHomes(homes); err != nil || l.AllHomes().Keeps(own) {
		return []shard.Region{placement.AllRegions}, err
	}
	return nil, errors.New("that would change tags which this cluster has given; import into a cluster that was started without --homes")
}

// listedHome is a home in the output of --json.
type listedHome struct {
	shard.Home
	Proposed bool `json:"proposed,omitempty"` // It gives no tags yet.
}

func listHomes(l *placement.Layout) []listedHome {
	list := []listedHome{}
	for _, home := range l.AllHomes() {
		list = append(list, listedHome{home, l.ProposedHomes.Has(home)})
	}
	return list
}

// homesCommand gives an order, if it has one, and then shows the homes.
func homesCommand(use, short string, args cobra.PositionalArgs, order homesOrder) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: args}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return withStore(cmd, func(cmd *cobra.Command, store *control.Client, o control.Options, args []string) (err error) {
		var layout *placement.Layout
		if order != nil {
			layout, err = orderHomes(cmd.Context(), store, o, order, args)
		} else if layout, err = store.Geography(cmd.Context()); err != nil {
			err = fmt.Errorf("%w; check --control", err)
		}
		switch {
		case err != nil:
			return err
		case *asJSON:
			return printDocument(cmd.OutOrStdout(), listHomes(layout))
		}
		return printHomes(cmd.OutOrStdout(), layout)
	})
}

// orderHomes returns once the homes that an order wants give tags, whoever has proposed them.
func orderHomes(ctx context.Context, store *control.Client, o control.Options, order homesOrder, args []string) (*placement.Layout, error) {
	var wanted []shard.Region
	isWanted := func(h shard.Home) bool {
		return slices.Contains(wanted, h.Name) || slices.Contains(wanted, placement.AllRegions)
	}
	for deadline := time.Now().Add(homesPatience); ; {
		layout, err := store.Order(ctx, control.OnceHomesAreSaved(ctx, o.Credentials, func(l *placement.Layout) (err error) {
			wanted, err = order(l, args)
			return err
		}))
		if err == nil && slices.ContainsFunc(layout.ProposedHomes, isWanted) {
			err = errors.New(`the new homes give tags once every node has saved them; "cascade status" says which have not`)
		} else if !errors.As(err, new(*control.UnsavedHomesError)) {
			return layout, err
		}
		if time.Now().After(deadline) || clock.Sleep(ctx, homesPoll) != nil {
			return nil, err
		}
	}
}

func printHomes(out io.Writer, layout *placement.Layout) error {
	if len(layout.AllHomes()) == 0 {
		_, err := fmt.Fprintln(out, `The cluster has no homes. "cascade homes add all" gives each region one.`)
		return err
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "HOME\tPOINTS AT\tSLOTS\tSHARDS")
	for _, home := range layout.AllHomes() {
		first, last := home.Shards(layout.Shards())
		remark := ""
		if layout.ProposedHomes.Has(home) {
			remark = " (no tags until every node has saved it)"
		}
		fmt.Fprintf(w, "%s\t%s\t%d-%d\t%d-%d%s\n", home.Name, home.Region, home.First, home.Last, first, last, remark)
	}
	return w.Flush()
}
