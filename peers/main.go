// Command peers measures Cascade beside Valkey, NATS and etcd: one after the
// other, on the same cores, under the same workload. README.md has the method.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/bench"
)

// The cases.
const (
	caseSlice       = "slice"
	casePeak        = "peak"
	caseWrites      = "writes"
	caseDeepWrites  = "deep-writes"
	caseOneWriter   = "one-writer"
	caseReads       = "reads"
	caseCosts       = "costs"
	caseCollections = "collections"
	caseLimiter     = "limiter"
	caseQueue       = "queue"
	caseGap         = "gap"
)

var allCases = []string{caseSlice, casePeak, caseWrites, caseDeepWrites, caseOneWriter, caseReads, caseCosts, caseCollections, caseLimiter, caseQueue, caseGap}

const (
	// clientHold is how long Cascade's client holds a busy connection's reads.
	clientHold = 900 * time.Microsecond
	portsUsed  = 4*bench.SliceNodes + 16
	maxKeys    = 10_000_000
	maxScale   = 64
	gcPercent  = 400
)

// options are the flags.
type options struct {
	Cases         []string      `json:"cases"`
	Systems       []string      `json:"systems"`
	Runs          int           `json:"runs"`
	Seed          uint64        `json:"seed"`
	Duration      time.Duration `json:"duration_ns"`
	Keys          int           `json:"keys"`
	NATSKeys      int           `json:"nats_keys"`
	Scale         float64       `json:"scale"`
	Followers     int           `json:"followers"`
	Clients       int           `json:"clients"`
	Writers       int           `json:"writers,omitzero"`
	SyncSets      int           `json:"sync_sets,omitzero"`
	Coalesce      time.Duration `json:"coalesce_ns"`
	ServerCPUs    cpuSet        `json:"server_cpus"`
	GeneratorCPUs cpuSet        `json:"generator_cpus"`
	Secure        bool          `json:"secure"`
	Cores         int           `json:"cores"`
	Beside        int           `json:"beside"`

	readings *regexp.Regexp
	rivals   []string
	basePort int
	dir      string
	binary   string
	json     bool
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // A closed output must not skip the clean-up.
	err := run(ctx, os.Args[1:])
	stop()
	if err != nil && !errors.Is(err, flag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func parse(args []string, usage io.Writer) (options, error) {
	o := options{readings: regexp.MustCompile("")}
	f := flag.NewFlagSet("peers", flag.ContinueOnError)
	f.SetOutput(usage)
	cases := f.String("case", strings.Join(allCases, ","), "the cases to run")
	systems := f.String("systems", strings.Join(allSystems, ","), "the systems to measure")
	f.IntVar(&o.Runs, "runs", 3, "runs of each measurement")
	f.Uint64Var(&o.Seed, "seed", rand.Uint64N(1e9), "the workload's seed; by default a new one")
	f.DurationVar(&o.Duration, "duration", 0, "the length of a run (default: 5s for slice, 1s for one-writer, 2s for the others)")
	f.IntVar(&o.Keys, "keys", bench.SliceKeys, "keys in the workload")
	f.IntVar(&o.NATSKeys, "nats-keys", bench.SliceKeys/10, "the most keys that NATS gets in slice and peak, since its mirrors take minutes to fill")
	f.Float64Var(&o.Scale, "scale", 1, "the multiple of the slice's load, and where peak starts its search")
	f.IntVar(&o.Followers, "followers", bench.SliceNodes-syncCopies, "followers in slice and peak; reads fall in proportion")
	f.IntVar(&o.Clients, "clients", 0, "in slice and peak, a crowd of this many independent clients makes all writes and a fifth of the reads")
	f.IntVar(&o.Writers, "writers", 0, "the writes in flight (default: 256 for writes, 4096 for deep-writes)")
	f.IntVar(&o.SyncSets, "sync-sets", 0, "in the cases of writers, Cascade's sync sets (default: its own, which is 1)")
	f.DurationVar(&o.Coalesce, "coalesce", clientHold, "the least time that a peer's busy connection gathers requests in slice and peak")
	f.Var(&o.ServerCPUs, "cpus", "the servers' cores, such as 0-15 (default: the first half, 16 at most)")
	f.Var(&o.GeneratorCPUs, "generator-cpus", "the generator's cores (default: all others)")
	f.IntVar(&o.basePort, "base-port", 28500, fmt.Sprintf("the first of %d loopback ports", portsUsed))
	f.StringVar(&o.dir, "dir", os.TempDir(), "where to make the temporary folder; it should be on a real disk")
	f.StringVar(&o.binary, "cascade", "", "a cascade binary to use instead of building one")
	f.TextVar(o.readings, "readings", o.readings, "in costs and collections, a regular expression for the rows to measure, such as thin/go/")
	f.BoolVar(&o.Secure, "secure", false, "in slice, peak, costs and the cases of writers, use TLS for Cascade and Valkey")
	f.IntVar(&o.Cores, "cores", 1, "in costs, the cores of the server that clients talk to; Valkey gets as many I/O threads")
	f.IntVar(&o.Beside, "beside", 0, "in costs, writes a second to the keys that are being read")
	f.Func("rival", "in costs, a further cascade binary that takes turns with the first; may be repeated", func(path string) (err error) {
		path, err = filepath.Abs(path)
		o.rivals = append(o.rivals, path)
		return err
	})
	f.BoolVar(&o.json, "json", false, "print JSON to standard output, and the text to standard error")
	if err := f.Parse(args); err != nil {
		return o, err
	}
	if f.NArg() > 0 {
		return o, fmt.Errorf("unexpected argument %q", f.Arg(0))
	}
	o.Cases, o.Systems = strings.Split(*cases, ","), strings.Split(*systems, ",")
	return o, errors.Join(among("--case", o.Cases, allCases), among("--systems", o.Systems, allSystems), o.check())
}

func among(flag string, given, known []string) error {
	for _, name := range given {
		if !slices.Contains(known, name) {
			return fmt.Errorf("%s: %q is not one of %s", flag, name, strings.Join(known, ", "))
		}
	}
	return nil
}

func (o *options) check() error {
	switch {
	case o.Runs < 1:
		return errors.New("--runs must be at least 1")
	case o.Duration < 0 || o.Coalesce < 0:
		return errors.New("--duration and --coalesce must not be negative")
	case o.Keys < 1 || o.Keys > maxKeys || o.NATSKeys < 1:
		return fmt.Errorf("--keys and --nats-keys must be from 1 to %d", maxKeys)
	case !(o.Scale > 0 && o.Scale <= maxScale):
		return fmt.Errorf("--scale must be above 0 and at most %d", maxScale)
	case o.Followers < 1 || o.Followers > bench.SliceNodes-syncCopies:
		return fmt.Errorf("--followers must be from 1 to %d", bench.SliceNodes-syncCopies)
	case o.Clients < 0 || o.Clients > maxClients:
		return fmt.Errorf("--clients must be from 0 to %d", maxClients)
	case o.Writers < 0 || o.Writers > maxWriters:
		return fmt.Errorf("--writers must be from 1 to %d", maxWriters)
	case o.Cores < 1 || o.Beside < 0:
		return errors.New("--cores must be at least 1, and --beside must not be negative")
	case len(o.rivals) > maxRivals:
		return fmt.Errorf("--rival may be given %d times at most", maxRivals)
	case o.basePort < 1024 || o.basePort+portsUsed > 65536:
		return fmt.Errorf("--base-port must be from 1024 to %d", 65536-portsUsed)
	}
	return nil
}

func run(ctx context.Context, args []string) error {
	o, err := parse(args, os.Stderr)
	if err != nil {
		return err
	}
	if o.ServerCPUs, o.GeneratorCPUs, err = divideCPUs(allowedCPUs(), o.ServerCPUs, o.GeneratorCPUs); err != nil {
		return err
	}
	l := &lab{options: o, out: os.Stdout, report: report{Options: o}}
	if o.json {
		l.out = os.Stderr
	}
	if l.scratch, err = os.MkdirTemp(o.dir, "cascade-peers-"); err != nil {
		return err
	}
	defer os.RemoveAll(l.scratch)
	if err := l.build(ctx); err != nil {
		return err
	}
	if err := pinSelf(o.GeneratorCPUs); err != nil {
		return err
	}
	debug.SetGCPercent(gcPercent)
	l.keys = newKeyspace(o.Keys)
	l.measureReplicated(ctx)
	l.measureWrites(ctx)
	l.measureReads(ctx)
	l.measureCosts(ctx)
	l.measureCollections(ctx)
	l.measureLimiter(ctx)
	l.measureQueue(ctx)
	l.measureGaps(ctx)
	l.report.printSummary(l.out)
	if o.json {
		err = l.report.printJSON(os.Stdout)
	}
	return errors.Join(err, ctx.Err(), l.report.verdict())
}
