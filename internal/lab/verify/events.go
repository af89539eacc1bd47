package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/verify/check"
	"github.com/cascade-kv/cascade/internal/lab/verify/faults"
	"github.com/cascade-kv/cascade/internal/lab/verify/workload"
)

// drillRegions are the three regions of each trial's cluster.
const drillRegions = `{"regions": ["east", "middle", "west"], "rtt_ms": [[0, 30, 45], [30, 0, 35], [45, 35, 0]]}`

const drillShards = 4

// Drill says which events to try, and how often. Each trial has a cluster of its own, and its record is checked as in Run.
type Drill struct {
	Events       []string // Empty means all.
	Sizes        []int    // In nodes.
	Trials       int      // For each event and size.
	Parallel     int      // Clusters at a time.
	Seed         uint64
	ReplaceAfter time.Duration      // See faults.Event.Trial.
	Cluster      devcluster.Options // What the clusters have in common, but for their shape.
	Out          io.Writer          // Gets the table.
	Log          *slog.Logger
}

// trial is one cell's share of a Drill.
type trial struct {
	event faults.Event
	nodes int
	seed  uint64
	faults.Outcome
	err error
}

// Run prints how many trials needed an operator. It fails if a record breaks a promise, or if an event needed one that must not.
func (d Drill) Run(ctx context.Context) error {
	trials, err := d.plan()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "cascade-events-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	d.Cluster.WAN = filepath.Join(dir, "regions.json")
	if err := os.WriteFile(d.Cluster.WAN, []byte(drillRegions), 0o600); err != nil {
		return err
	}
	var running errgroup.Group
	running.SetLimit(d.Parallel)
	for _, t := range trials {
		running.Go(func() error { d.play(ctx, t); return nil })
	}
	if err := cmp.Or(running.Wait(), ctx.Err()); err != nil {
		return err
	}
	failures := []error{d.print(trials)}
	for _, t := range trials {
		if t.err != nil {
			failures = append(failures, fmt.Errorf("%s with %d nodes: %w", t.event.Name, t.nodes, t.err))
		}
	}
	return errors.Join(failures...)
}

func (d Drill) plan() (trials []*trial, err error) {
	if d.Trials < 1 || d.Parallel < 1 {
		return nil, errors.New("a drill needs at least one trial, and one cluster at a time")
	}
	if len(d.Sizes) == 0 || slices.Min(d.Sizes) < faults.MinNodes {
		return nil, fmt.Errorf("the events need at least %d nodes", faults.MinNodes)
	}
	events := faults.Events()
	for _, name := range d.Events {
		if !slices.ContainsFunc(events, func(e faults.Event) bool { return e.Name == name }) {
			return nil, fmt.Errorf("there is no event %q; \"cascade verify events --help\" lists them", name)
		}
	}
	for _, event := range events {
		if len(d.Events) > 0 && !slices.Contains(d.Events, event.Name) {
			continue
		}
		for _, nodes := range slices.Compact(slices.Sorted(slices.Values(d.Sizes))) {
			first := d.Seed + uint64(crc32.ChecksumIEEE(fmt.Append(nil, event.Name, nodes)))
			for i := range uint64(d.Trials) {
				trials = append(trials, &trial{event: event, nodes: nodes, seed: first + i})
			}
		}
	}
	return trials, nil
}

func (d Drill) play(ctx context.Context, t *trial) {
	if ctx.Err() != nil {
		return
	}
	o := Options{Cluster: d.Cluster, Log: d.Log.With("event", t.event.Name, "trial", t.seed)}
	o.Cluster.Nodes, o.Cluster.Shards = t.nodes, drillShards
	o.Recording = Recording{Options: workload.Options{Seed: t.seed, Clients: MinClients}, Duration: time.Nanosecond, Recovery: DefaultRecovery}
	o.Judging = Judging{Limits: check.DefaultLimits(), Out: io.Discard}
	o.MaxGap, o.MinSuccess = 0, 0 // The trial judges the waits itself.
	mayWait := t.event.MayWait && !d.Cluster.NoSnapshotRestores
	t.err = run(ctx, o, t.event.Trial(d.ReplaceAfter, &t.Outcome), func() error {
		if t.Stopped && !mayWait {
			return fmt.Errorf("%w: writes did not return within %v", LateError{ViolatedError{check.WriteGaps}}, faults.OperatorAfter)
		}
		return nil
	})
	o.Log.Info("trial over", "nodes", t.nodes, "needed_operator", t.Stopped, "longest_wait", t.Longest.Round(time.Millisecond), "error", t.err)
}

// print takes the trials in the order of plan.
func (d Drill) print(trials []*trial) error {
	table := tabwriter.NewWriter(d.Out, 0, 0, 2, ' ', 0)
	sizes := slices.Compact(slices.Sorted(slices.Values(d.Sizes)))
	fmt.Fprint(table, "NEEDED AN OPERATOR\t")
	for _, nodes := range sizes {
		fmt.Fprintf(table, "%d NODES\t", nodes)
	}
	fmt.Fprintln(table, "LONGEST OTHER WAIT")
	for row := range slices.Chunk(trials, len(sizes)*d.Trials) {
		fmt.Fprintf(table, "%s\t", row[0].event.Name)
		for cell := range slices.Chunk(row, d.Trials) {
			fmt.Fprintf(table, "%d of %d\t", stopped(cell), len(cell))
		}
		slowest := slices.MaxFunc(row, func(a, b *trial) int { return cmp.Compare(a.Longest, b.Longest) })
		fmt.Fprintln(table, slowest.Longest.Round(100*time.Millisecond))
	}
	fmt.Fprintf(table, "\n%d of %d trials needed an operator, with seed %d.\n", stopped(trials), len(trials), d.Seed)
	return table.Flush()
}

func stopped(trials []*trial) (count int) {
	for _, t := range trials {
		if t.Stopped {
			count++
		}
	}
	return count
}
