package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// calibrationLead is how long before the warm-up the round trips are measured. By
// then the other generators should have stored their data, and not yet begun.
const calibrationLead = 5 * time.Second

// RunShare makes one part of a load, and writes its records to out as it goes.
// opts describes the whole load. It returns what made this part fail.
func RunShare(ctx context.Context, addr string, opts Options, share Share, out io.Writer) (problems []string, err error) {
	if err := share.Check(opts); err != nil {
		return nil, err
	}
	l, head, err := newShare(ctx, addr, opts, share)
	if err != nil {
		return nil, err
	}
	defer l.Close()
	r := &recorder{load: l, share: share, out: json.NewEncoder(out)}
	if err := errors.Join(r.out.Encode(record{Head: head}), l.prepare(ctx)); err != nil {
		return nil, err
	}
	opts.Say("stored the data %.0f s before the start", time.Until(share.Start).Seconds())
	if err := clock.Sleep(ctx, time.Until(share.Start)-opts.Warmup-calibrationLead); err != nil {
		return nil, err
	}
	l.Survey(ctx)
	l.lag.calibrate(ctx, *l.topology.Load())
	return r.complete(ctx)
}

// complete runs the load to its end, and returns what made it fail.
func (r *recorder) complete(ctx context.Context) (problems []string, err error) {
	l := r.load
	if err := r.run(ctx); err != nil {
		return nil, err
	}
	end := ending{}
	if unfinished := l.Finish(ctx); ctx.Err() != nil {
		return nil, ctx.Err()
	} else if unfinished != nil {
		end.Unfinished = unfinished.Error()
	}
	end.Wrong = l.Wrong()
	return end.problems(), r.out.Encode(record{End: &end})
}

func newShare(ctx context.Context, addr string, opts Options, share Share) (_ *Load, _ *head, err error) {
	if ends := share.Start.Add(time.Duration(len(share.Stages)) * opts.Duration); time.Now().After(ends) {
		return nil, nil, fmt.Errorf("a run that starts at %s is already over", share.Start.Format(time.RFC3339))
	}
	scout, err := route.Dial(ctx, route.Seeds(addr), route.Options{Region: share.Region, Credentials: opts.Credentials})
	if err != nil {
		return nil, nil, err
	}
	defer func() {
		if err != nil {
			scout.Close()
		}
	}()
	whole := scout.Layout()
	own, err := share.scope(whole, opts.Pooled > 0)
	if err != nil {
		return nil, nil, err
	}
	regions := regionsOf(whole.Nodes)
	h := &head{
		Format: recordFormat, Cluster: whole.Cluster, Share: share, Portion: own.portion,
		Setup: Setup{Options: opts, Nodes: len(whole.Nodes), Shards: whole.Shards(), Regions: len(regions)},
	}
	opts = share.options(opts, own, regions)
	if opts.Keys*whole.Shards()/len(own.shards) > math.MaxInt32 {
		return nil, nil, fmt.Errorf("%d keys are too many to find names for in %d of %d shards", opts.Keys, len(own.shards), whole.Shards())
	}
	peak := opts
	peak.WriteRate, peak.ReadRate = opts.WriteRate*slices.Max(share.Stages), opts.ReadRate*slices.Max(share.Stages)
	if share.Tune {
		TuneProcess(peak)
	}
	opts.Say("%d shards on %d nodes here: %d keys, and up to %.0f writes/s and %.0f reads/s",
		len(own.shards), len(own.nodes), opts.Keys, peak.WriteRate, peak.ReadRate)
	observer := route.New(own.layout, route.Options{Region: share.Region, Credentials: opts.Credentials})
	return newLoad(scout, observer, own, opts), h, nil
}

// recorder takes a load through its stages, and writes a record of each interval.
type recorder struct {
	load  *Load
	share Share
	out   *json.Encoder

	pending chan chan *interval // In order. A nil interval was interrupted.
	last    chan checkpoint     // Gets the survey at the start of the open interval.
}

// checkpoint is the servers' state, and the generator's own CPU, between two intervals.
type checkpoint struct {
	at     time.Time
	cpu    time.Duration
	survey *survey.Survey
}

const (
	// maxPending is well above the intervals that can wait for their requests at once.
	maxPending = 256
	// onTime is how late a generator may be for the first interval that it records.
	onTime = 20 * time.Millisecond
)

func (r *recorder) run(ctx context.Context) error {
	l, share := r.load, r.share
	if err := clock.Sleep(ctx, time.Until(share.Start)-l.opts.Warmup); err != nil {
		return err
	}
	r.pending = make(chan chan *interval, maxPending)
	written := make(chan error, 1)
	go func() { written <- r.write() }()
	running := l.startChores(ctx)
	l.startEvents(running, share.Start)
	var err error
	for first, next := 0, 0; next < len(share.Stages) && err == nil; first = next {
		offering, stop := context.WithCancel(running)
		l.startOpenLoops(offering, share.Stages[first]*l.opts.WriteRate, share.Stages[first]*l.opts.ReadRate, aim{})
		for next < len(share.Stages) && share.Stages[next] == share.Stages[first] {
			next++
		}
		err = r.runStage(ctx, first, next)
		stop()
	}
	close(r.pending)
	return errors.Join(err, <-written)
}

// runStage runs stages that have the same factor as one. It leaves out the intervals
// that began before this generator was ready.
func (r *recorder) runStage(ctx context.Context, first, next int) error {
	l, length := r.load, time.Duration(next-first)*r.load.opts.Duration
	for from := time.Duration(0); from < length; from += r.share.Interval {
		i := &interval{Stage: first, From: time.Duration(first)*l.opts.Duration + from}
		i.To = i.From + min(r.share.Interval, length-from)
		if r.last == nil {
			wait := time.Until(r.share.Start.Add(i.From))
			if wait < -onTime {
				continue
			}
			if err := clock.Sleep(ctx, wait); err != nil {
				return err
			}
			l.Open(Focus{})
			takeLongestGap(l.gaps)
			r.last = r.checkpoint(ctx)
		}
		if err := clock.Sleep(ctx, time.Until(r.share.Start.Add(i.To))); err != nil {
			return err
		}
		r.close(ctx, i, i.To == time.Duration(len(r.share.Stages))*l.opts.Duration)
	}
	return nil
}

// checkpoint surveys in the background. The result can be received twice: by the
// interval that it ends, and by the one that it starts.
func (r *recorder) checkpoint(ctx context.Context) chan checkpoint {
	c, result := checkpoint{at: time.Now(), cpu: ownCPU()}, make(chan checkpoint, 2)
	go func() {
		c.survey = r.load.Survey(ctx)
		result <- c
		result <- c
	}()
	return result
}

// close ends the open period, and sums it up once its requests have ended.
func (r *recorder) close(ctx context.Context, i *interval, final bool) {
	l, opened, done := r.load, r.last, make(chan *interval, 1)
	w := l.period.Load()
	l.Open(Focus{})
	gap, closed := takeLongestGap(l.gaps), r.checkpoint(ctx)
	r.last = closed
	r.pending <- done
	go func() {
		defer close(done)
		from, to := <-opened, <-closed
		if w.drain(ctx) != nil {
			return
		}
		if i.Sums = w.sums(); final {
			gap = max(gap, takeLongestGap(l.gaps))
		}
		taken := to.at.Sub(from.at)
		i.WriteGap, i.Wrong, i.Nodes = MillisOf(gap), l.Wrong(), len(l.readers)
		i.Servers, i.GeneratorCores = ServersBetween(from.survey, to.survey, taken), (to.cpu-from.cpu).Seconds()/taken.Seconds()
		i.followersReads = l.followersReads(w, i.readsByNode, from.survey, to.survey)
		done <- i
	}()
}

func (r *recorder) write() (err error) {
	for done := range r.pending {
		if i := <-done; i != nil && err == nil {
			var one total
			one.add(i, nil)
			r.load.opts.Say("%v", one.row(len(regionsOf(r.load.current.Load().Nodes))))
			err = r.out.Encode(record{Interval: i})
		}
	}
	return err
}

// placeOf names a node's region and host, for a merge that excuses either.
func (l *Load) placeOf(id shard.NodeID) place {
	n, _ := l.current.Load().Node(id)
	return place{Region: n.Region, Host: n.Host}
}
