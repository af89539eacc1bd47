package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// FollowOptions says what an archiver does.
type FollowOptions struct {
	Retention time.Duration       // Zero keeps the archive's own.
	Groups    []placement.GroupID // None means all.
	// Ready is called once the archive has caught up with every shard.
	Ready func()
}

// Archiver keeps an archive of a cluster up to date. It is an ordinary client, for which no node keeps anything.
type Archiver struct {
	*Cluster
	FollowOptions
	archive *archive
	groups  []*groupWriter
	roots   []string // The files without which no other can be read.
	unlock  func()
	began   shard.WallTime
	// timeFrom is the shard whose nodes are asked for the time.
	timeFrom shard.ID

	bases                    *semaphore.Weighted // Those that are being taken.
	ready                    sync.Once
	keptDrafts, keptVersions sync.Once
}

// Follow takes over the archive in a store, or starts one there. The caller must call Run.
func (c *Cluster) Follow(ctx context.Context, store depot.Store, o FollowOptions) (*Archiver, error) {
	unlock, err := store.Lock(depot.Sharing(len(o.Groups) > 0))
	if err != nil {
		return nil, err
	}
	a := &Archiver{Cluster: c, FollowOptions: o, unlock: unlock}
	if err := a.start(ctx, store); err != nil {
		unlock()
		return nil, err
	}
	return a, nil
}

func (a *Archiver) start(ctx context.Context, store depot.Store) (err error) {
	// A run that may not read the logs must not end the one that does.
	if err := a.logs.CheckAccess(ctx); err != nil {
		return err
	}
	if a.archive, err = a.openArchive(ctx, store); err != nil {
		return err
	}
	for _, group := range a.Groups {
		if err := checkGroup(group, len(a.archive.Groups)); err != nil {
			return err
		}
	}
	if a.roots, err = store.List(ctx, ""); err != nil {
		return err
	}
	a.roots = slices.DeleteFunc(a.roots, func(name string) bool { return name != archiveName && name != depot.KeyName })
	if fences, err := store.Fences(ctx); err != nil {
		return err
	} else if !fences {
		fmt.Fprintf(a.progress, "%s lacks conditional writes and locks, so nothing there would stop an archiver of an earlier release\n", store)
	}
	if a.began, err = a.awaitTime(ctx); err != nil {
		return err
	}
	for i, ids := range a.archive.Groups {
		if group := placement.GroupID(i); len(ids) > 0 && (len(a.Groups) == 0 || slices.Contains(a.Groups, group)) {
			a.groups = append(a.groups, newGroupWriter(a, group))
		}
	}
	a.bases = semaphore.NewWeighted(int64(jobsFor(len(a.groups))))
	if err := a.eachGroup(ctx, (*groupWriter).checkReadable); err != nil {
		return err
	}
	return a.eachGroup(ctx, (*groupWriter).takeOver)
}

func (a *Archiver) eachGroup(ctx context.Context, do func(*groupWriter, context.Context) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	for _, w := range a.groups {
		tasks.Go(func() error { return do(w, ctx) })
	}
	return tasks.Wait()
}

// Run archives until ctx ends, and then stores the writes that were acknowledged until then. It waits
// out any failure of the cluster or the store. It ends sooner only if the credentials in its environment are refused, it loses its claim, or the archive is of no use any more.
func (a *Archiver) Run(ctx context.Context) error {
	defer a.unlock()
	tasks, running := errgroup.WithContext(ctx)
	for _, w := range a.groups {
		tasks.Go(func() error { return w.run(running) })
	}
	tasks.Go(func() error {
		for clock.Sleep(running, pollEvery) == nil {
			_, _ = a.router.Homes(running, "", route.Plan{Timeout: attemptLife}) // It updates the layout.
		}
		return nil
	})
	tasks.Go(func() error {
		for clock.Sleep(running, pollEvery) == nil {
			_, _ = a.awaitTime(running) // The last answer holds meanwhile.
		}
		return nil
	})
	return tasks.Wait()
}

// awaitTime asks the nodes of one shard after another, until one tells an agreed time.
func (a *Archiver) awaitTime(ctx context.Context) (shard.WallTime, error) {
	for {
		asking, cancel := context.WithTimeout(ctx, attemptLife)
		now, err := a.askTime(asking, a.timeFrom)
		if cancel(); err == nil || isDenial(err) || clock.Sleep(ctx, retryPause) != nil {
			return now, err
		}
		a.complain(fmt.Errorf("ask for the time of day: %w", err))
		a.timeFrom = rand.N(shard.ID(a.shards))
	}
}

// Coverage is how much of the cluster an archive has in its store.
type Coverage struct {
	Lag       time.Duration // Of the shard that is furthest behind.
	Uncovered int           // Shards that wait for a base, at the start or after a gap.
	LastGap   time.Time     // When the last one was found, or the start of 1970.
}

// Coverage describes the groups that the archiver writes.
func (a *Archiver) Coverage() (s Coverage) {
	var lag, lastGap shard.WallTime
	now := a.now()
	for _, w := range a.groups {
		stored := w.stored.Load()
		// Dates that lie ahead, after a clock has been wrong, hide new writes from a restore as well.
		lag, lastGap = max(lag, now-stored.through, stored.through-now), max(lastGap, stored.lastGap)
		s.Uncovered += w.uncovered(stored)
	}
	s.Lag, s.LastGap = time.Duration(lag)*time.Millisecond, time.UnixMilli(int64(lastGap))
	return s
}

// Unready says why the archive lacks recent writes, or returns "".
func (a *Archiver) Unready() string {
	switch s := a.Coverage(); {
	case s.Uncovered > 0:
		return fmt.Sprintf("%d shards wait for a base", s.Uncovered)
	case s.Lag > maxLag || a.now()-millis(s.Lag) < a.began:
		return fmt.Sprintf("the archive is %v behind", s.Lag)
	case slices.ContainsFunc(a.groups, func(w *groupWriter) bool { return !w.surveyed.Load() }):
		return "the archive's files have not been listed yet"
	}
	return ""
}

// Metrics returns those that deploy/alerts.yml watches.
func (a *Archiver) Metrics() []prometheus.Collector {
	gauge := func(name, help string, value func(Coverage) float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "cascade_archive_" + name, Help: help}, func() float64 { return value(a.Coverage()) })
	}
	return []prometheus.Collector{
		gauge("lag_seconds", "The age of the newest moment to which every shard can be restored.", func(s Coverage) float64 { return s.Lag.Seconds() }),
		gauge("shards_uncovered", "Shards that wait for a base, at the start or after a gap.", func(s Coverage) float64 { return float64(s.Uncovered) }),
		gauge("last_gap_timestamp_seconds", "When a gap in a shard's log was last found, or 0.", func(s Coverage) float64 { return float64(s.LastGap.Unix()) }),
	}
}
