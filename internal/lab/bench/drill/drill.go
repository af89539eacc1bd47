// Package drill repeats one fault on a local cluster under load, and measures
// what clients and nodes see of it.
package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/bench"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/protocol/tree"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// A fault strikes at a random moment after the probe has started, so that it
	// keeps no step with the nodes' timers.
	leadIn     = 100 * time.Millisecond
	afterwards = time.Second // Measured after a repair, and after healing.
)

type drill struct {
	fault   Fault
	cluster *devcluster.Cluster
	load    *bench.Load
	rng     *rand.Rand
}

// Run strikes the cluster with each fault in turn, the given number of times,
// waiting for full health before each. The cluster's shape must have passed
// through every Fault.Fit. A fault that it does not recover from is the last.
func Run(ctx context.Context, c *devcluster.Cluster, faults []Fault, times int, opts bench.Options) ([]*Report, error) {
	credentials, err := auth.Load(c.ClientCredentials())
	if err != nil {
		return nil, err
	}
	opts.Credentials = credentials
	load, err := bench.Start(ctx, strings.Join(c.Addrs(), ","), opts)
	if err != nil {
		return nil, err
	}
	defer load.Close()
	rng := rand.New(rand.NewPCG(opts.Seed, 0))
	var reports []*Report
	err = load.WarmUp(ctx)
	for i, f := range faults {
		d := &drill{fault: f, cluster: c, load: load, rng: rng}
		report := &Report{Setup: load.Setup(), Fault: f.Name}
		for n := 0; n < times && err == nil; n++ {
			var r *Round
			if r, err = d.round(ctx, n); r != nil {
				report.Rounds = append(report.Rounds, *r)
				opts.Say("%s %d/%d: %v", f.Name, n+1, times, r)
			}
		}
		if err == nil && i == len(faults)-1 {
			err = load.Finish(ctx)
		}
		report.conclude(load.Wrong(), err)
		if reports = append(reports, report); err != nil {
			break
		}
	}
	return reports, ctx.Err()
}

// round returns what it measured also when the cluster does not recover.
func (d *drill) round(ctx context.Context, number int) (*Round, error) {
	healthy, _, err := d.awaitHealth(ctx)
	if err != nil {
		return nil, err
	}
	began := wire.MicrosOf(time.Now())
	before := &scene{Survey: healthy, shard: shard.ID(d.rng.IntN(healthy.Layout.Shards())), rng: d.rng}
	in := &incident{Fault: d.fault, cluster: d.cluster, round: number, victims: d.fault.choose(before)}
	if len(in.victims) == 0 {
		return nil, fmt.Errorf("this cluster has no node for %s; give more --nodes, a smaller --fanout or more --regions", d.fault.Name)
	}
	hit := before.syncSetsWith(in.victims)
	r := &Round{Victims: in.victims, ShardsHit: len(hit), Affected: before.beneath(in.victims)}
	if len(hit) > 0 {
		r.Affected = without(before.followers(), in.victims)
	}
	focus := bench.Focus{Excused: in.victims, Affected: r.Affected}

	probing, stopProbe := context.WithCancel(ctx)
	defer stopProbe()
	d.load.ProbeWrites(probing, before.shard)
	if d.fault.regional {
		d.load.SetAbsent(in.victims)
	}
	var calm *bench.Period
	if d.fault.calm > 0 {
		calm = d.load.Open(focus)
		if err := clock.Sleep(ctx, d.fault.calm); err != nil {
			return nil, err
		}
	}
	during, repaired, err := d.strike(ctx, in, r, hit, focus)
	healing := d.load.Open(focus)
	struck := survey.Ask(ctx, d.load.Observer(), in.others())
	r.noteRefusals(before, struck)
	r.noteMoves(before, struck, d.eventsSince(ctx, began, in.others()))

	healed := time.Now()
	var after *survey.Survey
	if err = errors.Join(err, in.heal()); err == nil {
		after, r.LastAmiss, err = d.awaitHealth(ctx)
	}
	if err == nil {
		r.Healthy = new(bench.MillisOf(time.Since(healed)))
		r.noteCatchUp(before, after)
		d.load.SetAbsent(nil)
		err = clock.Sleep(ctx, afterwards)
	}
	stopProbe()
	d.load.Open(bench.Focus{})
	err = errors.Join(err, collect(ctx, calm, &r.Before), collect(ctx, during, &r.During), collect(ctx, repaired, &r.Repaired), collect(ctx, healing, &r.Healing))
	if err == nil && len(hit) == 0 && !d.fault.regional {
		d.awaitTree(ctx, before)
	}
	return r, err
}

// strike starts a fault and waits until it is time to heal it. The second period
// is nil unless sync sets were hit, and became whole again.
func (d *drill) strike(ctx context.Context, in *incident, r *Round, hit []shard.Config, focus bench.Focus) (during, repaired *bench.Period, err error) {
	during = d.load.Open(focus)
	if err := clock.Sleep(ctx, leadIn+time.Duration(d.rng.Int64N(int64(leadIn)))); err != nil {
		return during, nil, err
	}
	struck := time.Now()
	done := make(chan error, 1)
	go func() { done <- in.strike() }() // Terminating waits for the process.
	least := time.Duration(0)
	if len(hit) > 0 {
		repair := d.watchRepair(ctx, hit, in.victims, struck)
		if r.OutOfRole, r.Whole = repair.outOfRole, repair.whole; r.Whole != nil {
			repaired, least = d.load.Open(focus), afterwards
		}
	}
	return during, repaired, errors.Join(clock.Sleep(ctx, max(least, d.fault.Hold-time.Since(struck))), <-done)
}

func collect(ctx context.Context, w *bench.Period, into *bench.Figures) (err error) {
	if w != nil {
		*into, err = w.Figures(ctx)
	}
	return err
}

// noteRefusals compares the cluster before the fault with its state just before healing.
func (r *Round) noteRefusals(before *scene, now *survey.Survey) {
	for _, node := range r.Affected {
		_, counts := bench.Growth(before.Survey, now, node)
		r.RefusedReads += counts.RefusedReads
	}
}

// noteMoves sorts the nodes that changed parent during the fault. One that moved back
// to a better parent is still getting over an earlier fault, or follows a new sync set.
// The counts decide. Events only give a reason, since a node keeps few and reports them late.
func (r *Round) noteMoves(before *scene, now *survey.Survey, events map[shard.NodeID][]wire.Event) {
	feeders := r.Victims
	if r.ShardsHit > 0 {
		feeders = slices.Concat(feeders, before.members())
	}
	for _, node := range before.Layout.Nodes {
		_, counts := bench.Growth(before.Survey, now, node.ID)
		switch {
		case slices.Contains(r.Victims, node.ID):
		case now.Status[node.ID] == nil:
			r.Uncounted = append(r.Uncounted, node.ID)
		case counts.Reattaches > counts.Returns:
			r.Reattached = append(r.Reattached, node.ID)
			if !slices.Contains(feeders, node.ID) && !before.fedBy(node.ID, feeders) {
				r.Strays = append(r.Strays, Stray{Node: node.ID, Reason: blameIn(events[node.ID])})
			}
		case counts.Returns > 0:
			r.MovedBack = append(r.MovedBack, node.ID)
		}
	}
}

// blameIn returns the first reason for leaving a parent, or "" if none was reported.
func blameIn(events []wire.Event) string {
	for _, e := range events {
		if e.Kind == string(replica.Reattached) && e.Reason != tree.MovedBack {
			return e.Reason
		}
	}
	return ""
}

// noteCatchUp compares the cluster before the fault with its state once healthy again.
func (r *Round) noteCatchUp(before *scene, after *survey.Survey) {
	counts := bench.ServersBetween(before.Survey, after, time.Second).Counts
	r.Snapshots, r.Takeovers, r.Evictions, r.Alarms = counts.Snapshots, counts.Takeovers, counts.Evictions, counts.Alarms
	var most, far uint64
	var healthy, unmoved []uint64
	for _, node := range before.followers() {
		_, counts := bench.Growth(before.Survey, after, node)
		if slices.Contains(r.Affected, node) || slices.Contains(r.Victims, node) {
			most, far = max(most, counts.TreeBytes), far+counts.FarBytes
		} else {
			healthy = append(healthy, counts.TreeBytes)
		}
		if counts.Reattaches == 0 && !slices.Contains(r.Victims, node) {
			unmoved = append(unmoved, counts.TreeBytes)
		}
	}
	if len(healthy) == 0 && r.ShardsHit == 0 {
		healthy = unmoved // One cursor has fed each of them, so they got every entry once.
	}
	if slices.Sort(healthy); len(healthy) > 0 && healthy[len(healthy)/2] > 0 {
		stream := float64(healthy[len(healthy)/2])
		r.TreeBytesRatio, r.FarBytesRatio = float64(most)/stream, float64(far)/stream
	}
}
