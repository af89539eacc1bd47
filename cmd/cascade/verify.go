package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/lab/verify"
	"github.com/cascade-kv/cascade/internal/lab/verify/check"
	"github.com/cascade-kv/cascade/internal/lab/verify/faults"
)

func newVerifyCommand() *cobra.Command {
	var o verify.Options
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Cause faults under load, and check the promises that clients can see",
		Long: `Verify runs clients while nodes fail, records all that they send and get back,
and checks the record. It exits with 0 only if every check held; otherwise it
keeps the logs and the history, and prints where.

It starts a small cluster of its own. With --addr it uses a running one instead,
causes no fault, and leaves its keys there, under tags that begin "verify-".

Scenarios:
` + scenarioList(),
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			o.Out, o.Log = cmd.OutOrStdout(), newLogger(cmd)
			drawSeed(cmd, &o.Recording)
			if err := validLimits(o.Limits); err != nil {
				return err
			}
			return verify.Run(cmd.Context(), o)
		},
	}
	recordingFlags(cmd, &o.Recording)
	judgingFlags(cmd, &o.Judging)
	flags := cmd.Flags()
	flags.StringVar(&o.Addr, "addr", "", "use the running cluster with a node at this HOST:PORT")
	credentialsFlag(cmd, &o.Credentials)
	flags.BoolVar(&o.Cluster.Secure, "secure", false, secureHelp)
	flags.BoolVar(&o.Cluster.NoSnapshotRestores, noRestoresFlag, false, noRestoresHelp)
	flags.BoolVar(&o.Keep, "keep", false, "keep the logs and the history after a pass too")
	flags.StringVar(&o.Scenario, "scenario", faults.Random, "the faults to cause, repeated until the duration is over")
	flags.IntVar(&o.Cluster.Nodes, "nodes", 0, "nodes to start (default: what suits the scenario)")
	flags.IntVar(&o.Cluster.Shards, "shards", 0, "shards (default: what suits the scenario)")
	flags.IntVar(&o.Cluster.Regions, "regions", 0, "regions (default: what suits the scenario)")
	flags.IntVar(&o.Cluster.Fanout, "fanout", 0, "children of a follower (default 2)")
	flags.IntVar(&o.Cluster.GatewaysPerRegion, "gateways", 0, "gateways in each region, with clients of their own (default: what suits the scenario)")
	flags.StringVar(&o.Cluster.WAN, "wan", "", "a file of delays between regions")
	flags.IntVar(&o.Cluster.BasePort, "base-port", 0, "the first port to use (default: a free range)")
	flags.Var((*byteSize)(&o.Cluster.Memory), "memory", memoryHelp)
	for _, own := range []string{"scenario", "nodes", "shards", "regions", "fanout", "gateways", "wan", "base-port", "memory", "secure", noRestoresFlag} {
		cmd.MarkFlagsMutuallyExclusive("addr", own)
	}
	cmd.AddCommand(newVerifyRecordCommand(), newVerifyCheckCommand(), newVerifyEventsCommand())
	return cmd
}

func newVerifyRecordCommand() *cobra.Command {
	var r verify.Recording
	cmd := &cobra.Command{
		Use:   "record --out FILE",
		Short: "Record load on a running cluster, while something else causes the faults",
		Long: `Record runs clients on keys of its own, waits for the cluster to recover, and
reads everything back. Run it on any number of machines, whose clocks need not
agree, and give all the files to "cascade verify check".`,
		Args: cobra.NoArgs,
	}
	target := newClusterFlag(cmd)
	recordingFlags(cmd, &r)
	cmd.Flags().StringVar(&r.Path, "out", "", "the file for the history")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if r.Path == "" {
			return errors.New("name the file for the history with --out")
		}
		r.Addr, r.Credentials = target.seeds(), target.credentials
		drawSeed(cmd, &r)
		return target.explain(verify.Record(cmd.Context(), r))
	}
	return cmd
}

func newVerifyCheckCommand() *cobra.Command {
	var j verify.Judging
	cmd := &cobra.Command{
		Use:   "check FILE...",
		Short: "Check histories that were recorded on one cluster",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			j.Out = cmd.OutOrStdout()
			if err := validLimits(j.Limits); err != nil {
				return err
			}
			return verify.Check(j, paths...)
		},
	}
	judgingFlags(cmd, &j)
	return cmd
}

func recordingFlags(cmd *cobra.Command, r *verify.Recording) {
	flags := cmd.Flags()
	flags.DurationVar(&r.Duration, "duration", verify.DefaultDuration, "how long the load runs")
	flags.Uint64Var(&r.Seed, "seed", 0, "decides the load and the faults (default: drawn at random)")
	flags.IntVar(&r.Clients, "clients", verify.DefaultClients, "sessions that run at once")
	flags.IntVar(&r.Crowd, "crowd", 0, "further sessions, each on a Go client of its own, that send a few requests a second")
	flags.IntVar(&r.Sample, "sample", 0, "with --addr: keep to so many shards, drawn at random, and to their nodes (default: all)")
	flags.DurationVar(&r.Recovery, "recovery", verify.DefaultRecovery, "how long the final sweep waits for the cluster")
	flags.StringSliceVar(&r.Gone, "gone", nil, "nodes that will not return, and that the final sweep skips")
}

func drawSeed(cmd *cobra.Command, r *verify.Recording) {
	if !cmd.Flags().Changed("seed") {
		r.Seed = uint64(rand.Uint32())
	}
}

func judgingFlags(cmd *cobra.Command, j *verify.Judging) {
	flags := cmd.Flags()
	j.Limits = check.DefaultLimits()
	flags.Func("report", "also write the report to this `FILE.html`, with a timeline", func(path string) error {
		j.Pages = []string{path}
		return nil
	})
	flags.DurationVar(&j.MaxGap, "max-gap", j.MaxGap, "the longest write gap allowed; 0 only measures")
	flags.DurationVar(&j.ClockSkew, "clock-skew", j.ClockSkew, "how far the nodes' wall clocks may differ or step, for the timing of expiry")
	flags.Float64Var(&j.MinSuccess, "min-success", j.MinSuccess, "the share of reads, and of writes, that must be answered")
	flags.DurationVar(&j.Search, "search-timeout", j.Search, "the time for one history's linearizability search")
}

func validLimits(l check.Limits) error {
	if l.MaxGap < 0 || l.ClockSkew < 0 || l.Search <= 0 || !(l.MinSuccess >= 0 && l.MinSuccess <= 1) {
		return errors.New("--max-gap and --clock-skew must not be negative, --search-timeout must be positive, and --min-success from 0 to 1")
	}
	return nil
}

func scenarioList() string {
	var lines []string
	for _, s := range faults.Scenarios() {
		lines = append(lines, fmt.Sprintf("  %-20s %s", s.Name, s.About))
	}
	return strings.Join(lines, "\n")
}
