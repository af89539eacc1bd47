package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/lab/bench"
	"github.com/cascade-kv/cascade/internal/lab/bench/drill"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/net/auth"
)

// maxDrawnSeed keeps a seed exact in any program that reads the JSON.
const maxDrawnSeed = 1 << 48

var errBenchFailed = errors.New("the benchmark failed")

// benchFlags is everything that "cascade bench" takes.
type benchFlags struct {
	load        bench.Options
	shape       devcluster.Options
	addr        string
	credentials string
	json        bool
	slice       bool
	scale       float64
	part        partFlags
	timeline    bool // Each interval is reported.

	fault  []string
	faults int
	hold   time.Duration
}

func newBenchCommand() *cobra.Command {
	var b benchFlags
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure a cluster under load, and check every answer",
		Long: `Put a cluster under load, check every answer, and report lag, latency and cost.
Without --addr it starts a cluster of its own, and removes it afterwards. With
--addr it leaves keys that start with "bench:" or "{bench:", and stops rather
than overwrite one that another program wrote.

It exits with 0 if every answer was right and nearly every request succeeded.
Whether the load was also held, within the limits on speed, is in the report.`,
		Example: `  cascade bench
  cascade bench --slice --duration 60s --wan deploy/regions.json
  cascade bench --slice --workload murmur --clients 2000 --warmup 10s
  cascade bench --followers 0 --writers 256
  cascade bench --fault kill-primary --faults 30`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := b.check(cmd); err != nil {
				return err
			}
			if b.fillIn(cmd); cmd.Flags().Changed("part") {
				return b.runPart(cmd.Context(), cmd.OutOrStdout())
			}
			if b.timeline {
				if err := b.part.CheckTimeline(b.load); err != nil {
					return err
				}
			}
			if err := b.load.Check(); err != nil {
				return err
			}
			return b.run(cmd.Context(), cmd.OutOrStdout())
		},
	}
	b.addLoadFlags(cmd)
	b.part.add(cmd)
	b.addClusterFlags(cmd)
	cmd.AddCommand(newBenchMergeCommand(), newBenchEchoCommand())
	cmd.Flags().SortFlags = false
	return cmd
}

func (b *benchFlags) addLoadFlags(cmd *cobra.Command) {
	f, o := cmd.Flags(), &b.load
	f.StringVar(&b.addr, "addr", "", "any node's HOST:PORT, or several with commas (default: start a cluster)")
	credentialsFlag(cmd, &b.credentials)
	f.DurationVar(&o.Duration, "duration", 30*time.Second, "how long to measure")
	f.DurationVar(&o.Warmup, "warmup", 3*time.Second, "how long to run before that")
	f.Uint64Var(&o.Seed, "seed", 0, "seed of the schedule and the keys (default: a new one)")
	f.BoolVar(&b.json, "json", false, "print the report as JSON")
	f.StringVar((*string)(&o.Workload), "workload", string(bench.Plain), "plain or murmur")
	f.IntVar(&o.Keys, "keys", 0, "keys, or users of the murmur workload (default 100000 keys, 10000 users)")
	f.IntVar(&o.ValueBytes, "value-bytes", 200, "size of the plain workload's values")
	f.Float64Var(&o.WriteRate, "writes", 500, "writes a second, open-loop")
	f.Float64Var(&o.ReadRate, "reads", 10000, "reads a second, open-loop")
	f.IntVar(&o.Writers, "writers", 0, "closed-loop writers; --writes and --reads then default to 0")
	f.IntVar(&o.Readers, "readers", 0, "closed-loop readers; --writes and --reads then default to 0")
	f.IntVar(&o.Clients, "clients", 0, "a crowd of this many independent clients makes all writes and a fifth of the reads")
	f.BoolVar(&o.CrowdOnly, "crowd-only", false, "the crowd makes the other reads too")
	f.Float64Var(&o.Pooled, "pooled", 0, "this `share` of the crowd's requests, such as 0.99, skips the hop to its gateway; the crowd then makes all reads")
	f.StringSliceVar(&o.Gateways, "via", nil, "with --addr, the crowd goes through the gateways at these `addresses`")
	f.BoolVar(&o.FromHome, "from-home", false, "give each user a home's tag, and write from that region (default: on with --homes)")
	f.Float64Var(&o.AwayShare, "away-share", bench.DefaultAwayShare, "with --from-home: the `share` of writes that go to other regions' users")
	f.DurationVar(&o.ReconnectAt, "reconnect-at", 0, "all of the crowd dials again at once, this long into the measured time")
	f.StringSliceVar(&o.Ping, "ping", nil, "also time plain UDP pings to these `addresses`, where \"cascade bench echo\" runs")
	f.BoolVar(&b.slice, "slice", false, "default to 63 nodes, 86 shards, 4200 writes/s, 315000 reads/s and ten times the keys")
	f.Float64Var(&b.scale, "scale", 1, "multiply both rates by this")
	f.Float64Var(&o.Burst.WriteRate, "burst-writes", 0, "after the measured time, add this many writes a second")
	f.Float64Var(&o.Burst.ReadRate, "burst-reads", 0, "after the measured time, add this many reads a second")
	f.DurationVar(&o.Burst.For, "burst-for", 20*time.Second, "how long that burst lasts")
	f.DurationVar(&o.Burst.At, "burst-at", 0, "begin that burst this long into the measured time, and not after it")
	f.BoolVar(&o.Burst.RESP, "burst-resp", false, "send that burst through Redis connections")
	f.BoolVar(&o.Burst.HotShard, "hot-shard", false, "aim the burst at one shard, and measure lag on the others; with --part, aim the whole load")
	f.StringSliceVar(&b.fault, "fault", nil, "repeat each of these `faults` under the load: "+strings.Join(drill.Names(), ", "))
	f.IntVar(&b.faults, "faults", 3, "how many times to repeat each")
	f.DurationVar(&b.hold, "fault-hold", 0, "least time that each fault lasts (default: 1s to 60s, by fault)")
}

func (b *benchFlags) addClusterFlags(cmd *cobra.Command) {
	f, o := cmd.Flags(), &b.shape
	f.StringVar(&o.Dir, "dir", "", "`folder` for the cluster, which is then kept (default: a temporary one)")
	addShapeFlags(cmd, o)
	f.IntVar(&o.Controls, "controls", 0, "members of the control store (default 1, or what the fault needs)")
	f.IntVar(&o.GatewaysPerRegion, "gateways", 0, "gateways in each region, which the crowd goes through")
	f.IntVar(&o.BasePort, "base-port", 0, "first of 4*nodes+16 ports (default: a free range)")
}

// check refuses flags that make no sense, or that would be ignored.
func (b *benchFlags) check(cmd *cobra.Command) error {
	given := cmd.Flags().Changed
	b.timeline = given("interval") || b.load.Burst.At > 0 || b.load.ReconnectAt > 0
	if err := settleShape(cmd, &b.shape); err != nil {
		return err
	}
	for _, name := range slices.Concat(shapeCounts, []string{"faults", "dir", "followers", "local-sync", "homes", "secure", "wan", "memory", "gateways", "fault"}) {
		if given(name) && b.addr != "" {
			return fmt.Errorf("--%s is for a cluster that bench starts itself, so it cannot go with --addr", name)
		}
	}
	if !given("from-home") {
		b.load.FromHome = given("homes")
	}
	if !b.load.FromHome {
		b.load.AwayShare = 0
	}
	switch {
	case given("away-share") && !b.load.FromHome:
		return errors.New("--away-share needs --from-home")
	case b.faults < 1:
		return fmt.Errorf("--faults must be at least 1, not %d", b.faults)
	case !(b.scale > 0):
		return fmt.Errorf("--scale must be above 0, not %v", b.scale)
	case b.shape.GatewaysPerRegion < 0:
		return fmt.Errorf("--gateways must be at least 0, not %d", b.shape.GatewaysPerRegion)
	case b.shape.GatewaysPerRegion > 0 && b.load.Clients == 0:
		return errors.New("--gateways needs --clients")
	case b.load.Pooled > 0 && b.shape.GatewaysPerRegion == 0 && !given("via"):
		return errors.New("--pooled needs --gateways or --via, for the requests that take the real hop")
	case given("via") && b.addr == "":
		return errors.New("--via needs --addr; for a cluster that bench starts itself, use --gateways")
	case b.hold < 0:
		return fmt.Errorf("--fault-hold must be at least 0, not %v", b.hold)
	case len(b.fault) == 0 && (given("faults") || given("fault-hold")):
		return errors.New("--faults and --fault-hold need --fault")
	case len(b.fault) > 0 && (given("burst-writes") || given("burst-reads")):
		return errors.New("a burst cannot go with --fault")
	case len(b.fault) > 0 && b.timeline:
		return errors.New("--interval, --burst-at and --reconnect-at cannot go with --fault")
	case len(b.fault) > 0 && given("duration"):
		return errors.New("--duration cannot go with --fault, whose length comes from --faults")
	case b.load.Workload == bench.Murmur && given("value-bytes"):
		return errors.New("--value-bytes is for the plain workload")
	}
	return b.part.check(cmd)
}

// fillIn sets the defaults that depend on other flags.
func (b *benchFlags) fillIn(cmd *cobra.Command) {
	given, o := cmd.Flags().Changed, &b.load
	o.Progress, o.Scratch = cmd.ErrOrStderr(), b.addr == "" && b.shape.Dir == ""
	if b.timeline && !given("interval") {
		b.part.Interval = time.Second
	}
	if !given("seed") {
		o.Seed = rand.Uint64N(maxDrawnSeed)
	}
	keys, writes, reads := bench.SliceKeys, o.WriteRate, o.ReadRate
	if o.Workload == bench.Murmur {
		keys = bench.SliceUsers
	}
	if b.slice {
		writes, reads = bench.SliceWrites, bench.SliceReads
		if !given("nodes") && !given("followers") {
			b.shape.Nodes = bench.SliceNodes
		}
		if !given("shards") {
			b.shape.Shards = bench.SliceShards
		}
	} else {
		keys /= 10
	}
	if o.Writers > 0 || o.Readers > 0 {
		writes, reads = 0, 0
	}
	if !given("keys") {
		o.Keys = keys
	}
	if !given("writes") {
		o.WriteRate = writes
	}
	if !given("reads") {
		o.ReadRate = reads
	}
	o.WriteRate, o.ReadRate = o.WriteRate*b.scale, o.ReadRate*b.scale
}

func (b *benchFlags) run(ctx context.Context, out io.Writer) error {
	if len(b.fault) > 0 {
		return b.runDrill(ctx, out)
	}
	b.begin()
	measure := func(addr, credentials string) (err error) {
		if b.load.Credentials, err = auth.Load(credentials); err != nil {
			return err
		}
		if b.timeline {
			merged, err := bench.RunTimeline(ctx, addr, b.load, b.part.Interval)
			if err != nil {
				return err
			}
			return b.print(out, merged, merged.Passed)
		}
		report, err := bench.Run(ctx, addr, b.load)
		if err != nil {
			return err
		}
		return b.print(out, report, report.Passed)
	}
	if b.addr != "" {
		return measure(b.addr, b.credentials)
	}
	return bench.WithCluster(ctx, b.shape, b.load, func(c *devcluster.Cluster) error {
		b.load.Gateways = bench.GatewaysOf(c)
		return measure(c.Addr(), c.ClientCredentials())
	})
}

func (b *benchFlags) runDrill(ctx context.Context, out io.Writer) error {
	var faults []drill.Fault
	for _, name := range b.fault {
		fault, err := drill.Lookup(name)
		if err != nil {
			return err
		}
		if b.hold > 0 {
			fault.Hold = b.hold
		}
		if b.shape, err = fault.Fit(b.shape); err != nil {
			return err
		}
		faults = append(faults, fault)
	}
	b.begin()
	return bench.WithCluster(ctx, b.shape, b.load, func(c *devcluster.Cluster) error {
		b.load.Gateways = bench.GatewaysOf(c)
		reports, err := drill.Run(ctx, c, faults, b.faults, b.load)
		for _, report := range reports { // An interrupted drill still shows what it measured.
			err = cmp.Or(err, b.print(out, report, report.Passed))
		}
		return err
	})
}

func (b *benchFlags) print(out io.Writer, report interface{ Print(io.Writer) }, passed bool) error {
	if b.json {
		report.Print(b.load.Progress)
		if err := printDocument(out, report); err != nil {
			return err
		}
	} else {
		report.Print(out)
	}
	if !passed {
		return errBenchFailed
	}
	return nil
}

func (b *benchFlags) begin() {
	bench.TuneProcess(b.load)
	b.load.Say("seed %d", b.load.Seed)
}
