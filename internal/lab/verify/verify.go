// Package verify checks Cascade's promises from outside. It runs clients under
// load while nodes fail, records what they see, and judges the record.
package verify

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/verify/check"
	"github.com/cascade-kv/cascade/internal/lab/verify/faults"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
	"github.com/cascade-kv/cascade/internal/lab/verify/report"
	"github.com/cascade-kv/cascade/internal/lab/verify/workload"
)

// ViolatedError lists the checks that failed, or could not be decided.
type ViolatedError []check.Rule

func (ViolatedError) Error() string { return "not every check held" }

// LateError is a ViolatedError whose every violation is of time alone.
type LateError struct{ ViolatedError }

func (e LateError) Unwrap() error { return e.ViolatedError }

// Defaults and limits.
const (
	DefaultDuration = 30 * time.Second
	DefaultClients  = 24
	DefaultRecovery = time.Minute
	// MinClients has every interface in use.
	MinClients = 4
	MaxClients = 4096

	readyTimeout = time.Minute
)

// Recording says what load to record.
type Recording struct {
	workload.Options
	Duration time.Duration
	Recovery time.Duration // How long the sweep waits for the cluster.
}

func (r Recording) validate() error {
	switch {
	case r.Duration <= 0:
		return fmt.Errorf("the duration must be positive, not %v", r.Duration)
	case r.Recovery < 0:
		return fmt.Errorf("the time for recovery must not be negative, as %v is", r.Recovery)
	case r.Sample < 0:
		return fmt.Errorf("a sample cannot have %d shards", r.Sample)
	case r.Crowd < 0 || r.Crowd > MaxClients:
		return fmt.Errorf("a crowd must have 0 to %d clients, not %d", MaxClients, r.Crowd)
	case r.Clients < MinClients || r.Clients > MaxClients:
		return fmt.Errorf("there must be %d to %d clients, not %d", MinClients, MaxClients, r.Clients)
	}
	return nil
}

// Record runs the load and the sweep on a running cluster, and causes no fault.
func Record(ctx context.Context, r Recording) error {
	if err := r.validate(); err != nil {
		return err
	}
	r.Anywhere = true
	return workload.Record(ctx, r.Options, r.Recovery, func(*workload.Recorder) error {
		workload.Sleep(ctx, r.Duration)
		return ctx.Err()
	})
}

// Judging says how to check histories, and where the outcome goes.
type Judging struct {
	check.Limits
	Out   io.Writer // Gets the text report.
	Pages []string  // Paths for the HTML report.
}

// Check judges the histories of one cluster together.
func Check(j Judging, paths ...string) error {
	checker := check.New(j.Limits)
	for _, path := range paths {
		h, err := history.Read(path)
		if err != nil {
			return err
		}
		if err := checker.Add(h); err != nil {
			return err
		}
	}
	verdict := checker.Verdict()
	var page bytes.Buffer
	_, err := io.WriteString(j.Out, report.Text(verdict))
	err = errors.Join(err, report.HTML(&page, verdict))
	for _, path := range j.Pages {
		err = errors.Join(err, os.WriteFile(path, page.Bytes(), 0o644))
	}
	var violated ViolatedError
	for _, f := range verdict.Findings {
		if !f.Held() {
			violated = append(violated, f.Rule)
		}
	}
	if verdict.OnlyLate() && err == nil {
		return LateError{violated}
	}
	if violated != nil {
		return errors.Join(violated, err)
	}
	return err
}

// Options configure Run.
type Options struct {
	Recording // With no Addr, Run starts a cluster and causes faults in it.
	Judging
	Scenario string
	// Cluster overrides the scenario's shape, in the fields that it sets.
	Cluster devcluster.Options
	Keep    bool // Keep the folder after a pass too.
	Log     *slog.Logger
}

// Run records and checks in one go, in a new temporary folder. If anything fails,
// it keeps the folder and names it in the error.
func Run(ctx context.Context, o Options) error {
	scenario, err := faults.Find(cmp.Or(o.Scenario, faults.Random))
	if err = errors.Join(err, o.validate()); err != nil {
		return err
	}
	if o.Sample > 0 && o.Addr == "" {
		return errors.New("a sample needs a running cluster, since a scenario may aim at any shard")
	}
	if nodes := o.Cluster.Nodes; nodes != 0 && nodes < faults.MinNodes {
		return fmt.Errorf("the faults need at least %d nodes, not %d", faults.MinNodes, nodes)
	}
	return run(ctx, o, scenario, func() error { return nil })
}

// run is Run with valid options. verdict is one more check, beside those of the record.
func run(ctx context.Context, o Options, scenario faults.Scenario, verdict func() error) error {
	dir, err := os.MkdirTemp("", "cascade-verify-")
	if err != nil {
		return err
	}
	o.Path = filepath.Join(dir, "history")
	o.Pages = append([]string{filepath.Join(dir, "report.html")}, o.Pages...)
	if o.Addr != "" {
		err = Record(ctx, o.Recording)
	} else {
		err = recordWithFaults(ctx, o, scenario, filepath.Join(dir, "cluster"))
	}
	if err == nil {
		err = cmp.Or(Check(o.Judging, o.Path), verdict())
	}
	switch {
	case err != nil && os.Remove(dir) == nil: // It was empty.
		return err
	case err != nil:
		return fmt.Errorf("%w\nseed %d; the logs and the history are kept in %s", err, o.Seed, dir)
	case o.Keep:
		_, err = fmt.Fprintln(o.Out, "the logs and the history are kept in", dir)
		return err
	}
	return os.RemoveAll(dir)
}

func recordWithFaults(ctx context.Context, o Options, scenario faults.Scenario, dir string) error {
	shape, usual := o.Cluster, scenario.Shape
	shape.Dir, shape.Faults = dir, true
	if shape.WAN == "" { // A profile brings its own regions, and the nodes to fill them.
		shape.Regions, shape.Nodes = cmp.Or(shape.Regions, usual.Regions), cmp.Or(shape.Nodes, usual.Nodes)
	}
	shape.Shards, shape.Fanout = cmp.Or(shape.Shards, usual.Shards), cmp.Or(shape.Fanout, usual.Fanout)
	shape.Controls, shape.SyncSets = cmp.Or(shape.Controls, usual.Controls), cmp.Or(shape.SyncSets, usual.SyncSets)
	if shape.Spares = usual.Spares; usual.Spares == usual.Nodes { // It doubles the cluster, whatever its size.
		shape.Spares = cmp.Or(shape.Nodes, usual.Spares)
	}
	shape.GatewaysPerRegion = max(shape.GatewaysPerRegion, usual.GatewaysPerRegion)
	cluster, err := devcluster.Start(ctx, shape)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if o.Gateways, err = faults.Gateways(cluster); err != nil {
		return err
	}
	readyCtx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	if err := cluster.WaitReady(readyCtx); err != nil {
		return err
	}
	o.Log.Info("cluster ready", "nodes", len(cluster.Nodes), "scenario", scenario.Name, "seed", o.Seed)
	o.Addr, o.Credentials = strings.Join(cluster.Addrs(), ","), cluster.AdminCredentials() // A shard's feed needs them.
	o.Anywhere = shape.WAN != ""
	return workload.Record(ctx, o.Options, o.Recovery, func(r *workload.Recorder) error {
		return faults.Run(ctx, cluster, r, scenario, o.Duration, o.Log)
	})
}
