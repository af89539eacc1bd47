package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/lab/bench"
	"github.com/cascade-kv/cascade/internal/net/auth"
)

// partFlags make "cascade bench" one of many generators.
type partFlags struct {
	bench.Share
	out string
}

func (p *partFlags) add(cmd *cobra.Command) {
	f := cmd.Flags()
	f.Func("part", "make only part `I/N` of this region's load; rates and keys are then those of all generators together", p.setPart)
	f.StringVar((*string)(&p.Region), "region", "", "with --part: this machine's region")
	f.Func("start", "with --part: when measuring starts on every machine, as an RFC 3339 `time` or Unix seconds", p.setStart)
	f.Float64SliceVar(&p.Stages, "stages", []float64{1}, "with --part: multiply the rates by each of these `factors` in turn, for --duration each")
	f.DurationVar(&p.Interval, "interval", 10*time.Second, "report a timeline with this step; --part always does, and --burst-at and --reconnect-at make it 1s")
	f.StringVar(&p.out, "out", "", "with --part: the `file` for \"cascade bench merge\"")
	cmd.MarkFlagsRequiredTogether("part", "region", "start", "out")
}

func (p *partFlags) setPart(text string) error {
	part, parts, _ := strings.Cut(text, "/")
	var errs [2]error
	p.Part, errs[0] = strconv.Atoi(part)
	p.Parts, errs[1] = strconv.Atoi(parts)
	if errors.Join(errs[:]...) != nil {
		return errors.New("it must be like 2/8")
	}
	return nil
}

func (p *partFlags) setStart(text string) (err error) {
	if seconds, err := strconv.ParseUint(text, 10, 33); err == nil {
		p.Start = time.Unix(int64(seconds), 0)
		return nil
	}
	if p.Start, err = time.Parse(time.RFC3339, text); err != nil {
		return errors.New("it must be like 2030-01-31T12:00:00Z, or a number of Unix seconds")
	}
	return nil
}

func (p *partFlags) check(cmd *cobra.Command) error {
	switch given := cmd.Flags().Changed; {
	case given("part") && !given("addr"):
		return errors.New("--part needs the --addr of a running cluster")
	case given("part") && given("json"):
		return errors.New("--json cannot go with --part; give it to \"cascade bench merge\"")
	case !given("part") && given("stages"):
		return errors.New("the factors of --stages need --part")
	}
	return nil
}

func (b *benchFlags) runPart(ctx context.Context, out io.Writer) (err error) {
	share := b.part.Share
	share.Tune, share.HotShard, b.load.Burst.HotShard = true, b.load.Burst.HotShard, false
	if err := share.Check(b.load); err != nil {
		return err
	}
	if b.load.Credentials, err = auth.Load(b.credentials); err != nil {
		return err
	}
	records, err := os.Create(b.part.out)
	if err != nil {
		return err
	}
	b.load.Say("seed %d", b.load.Seed)
	problems, err := bench.RunShare(ctx, b.addr, b.load, share, records)
	if err = errors.Join(err, records.Close()); err != nil {
		return err
	}
	if len(problems) > 0 {
		bench.PrintList(out, "FAILED", problems)
		return errBenchFailed
	}
	_, err = fmt.Fprintf(out, "Every answer was right. Give %s and the other parts' files to \"cascade bench merge\".\n", b.part.out)
	return err
}

func newBenchMergeCommand() *cobra.Command {
	var b benchFlags
	var s bench.Selection
	cmd := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Add up the files of a load that many machines made",
		Long: `Add up the files of "cascade bench --part", and print a timeline and a report
for each stage. The exit code is that of one bench that made the whole load.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			merged, err := bench.Merge(paths, s)
			if err != nil {
				return err
			}
			b.load.Progress = cmd.ErrOrStderr()
			return b.print(cmd.OutOrStdout(), merged, merged.Passed)
		},
	}
	f := cmd.Flags()
	f.DurationVar(&s.From, "from", 0, "leave out the intervals that begin before this time after the start")
	f.DurationVar(&s.To, "to", 0, "leave out those that end after this time (default: none)")
	f.StringSliceVar(&s.Excused, "excuse", nil, "`hosts` or regions that a fault hit, whose own slow lag samples do not count")
	f.BoolVar(&b.json, "json", false, "print the report as JSON")
	return cmd
}

func newBenchEchoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "echo HOST:PORT",
		Short: "Answer the UDP pings of a generator",
		Long: `Answer the pings of "cascade bench --ping" on this UDP address, until stopped. Run it
beside the nodes, to see what their machine and the network add to every request.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			conn, err := net.ListenPacket("udp", args[0])
			if err != nil {
				return err
			}
			defer conn.Close()
			return bench.Echo(cmd.Context(), conn)
		},
	}
}
