package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/admin/backup"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// Cascade is another cluster, as the source of an import.
type Cascade struct {
	*backup.Cluster
	Dial func(context.Context) (*cascade.Client, error)
}

// clusterCopy is the import of another Cascade. Each of its shards is a source of its own.
type clusterCopy struct {
	*job
	source   Cascade
	target   *cascade.Client
	shards   []*shardCopy
	stopping atomic.Bool // Each shard is to take its last changes.
}

// FromCascade imports all databases of a live cluster, which may have any number of shards. With follow it goes on with the
// changes. The end of ctx then asks for an orderly end, as in FromServer. target is the cluster that o writes to.
func FromCascade(ctx context.Context, source Cascade, target *backup.Cluster, follow bool, o Options) (Result, error) {
	c := &clusterCopy{job: newJob(o, source.Shards()), source: source}
	c.cutsOver = follow
	err := checkPair(ctx, source.Cluster, target)
	if err == nil {
		c.target, err = o.Dial(ctx)
	}
	if err != nil {
		return Result{}, err
	}
	defer c.target.Close()
	for id := range shard.ID(source.Shards()) {
		c.shards = append(c.shards, &shardCopy{clusterCopy: c, id: id, outdated: map[string]bool{}})
	}
	working, abort := context.WithCancel(context.WithoutCancel(ctx))
	defer abort()
	defer context.AfterFunc(ctx, func() {
		if follow && c.loading.Load() == 0 {
			c.stopping.Store(true)
		} else {
			abort()
		}
	})()
	defer c.reportBy(c.describe)()
	err = source.Logs().EachShard(working, func(ctx context.Context, id shard.ID) error { return c.shards[id].run(ctx) })
	if err == nil {
		err = c.conclude(working)
	}
	if err == nil {
		err = checkPair(working, source.Cluster, target) // A home may have been added meanwhile.
	}
	return c.result(), cmp.Or(working.Err(), err)
}

// checkPair fails unless the target can take the source's place.
func checkPair(ctx context.Context, source, target *backup.Cluster) error {
	if source.Router().Layout().Cluster == target.Router().Layout().Cluster {
		return errors.New("--from and --addr name the same cluster")
	}
	if err := source.Logs().CheckAccess(ctx); err != nil {
		return fmt.Errorf("the source: %w", err)
	}
	for _, cluster := range [...]*backup.Cluster{source, target} {
		if _, err := cluster.Router().Homes(ctx, "", route.Plan{}); err != nil { // It updates the layout.
			return err
		}
	}
	if !target.Router().Layout().AllHomes().Keeps(source.Router().Layout().AllHomes()) {
		return errors.New(`the source has homes that this cluster lacks, so users would get other tags here; give its "cascade homes --json" to "cascade homes import"`)
	}
	before, err := target.AskTime(ctx)
	if err != nil {
		return err
	}
	there, err := source.AskTime(ctx)
	if err != nil {
		return fmt.Errorf("the source: %w", err)
	}
	after, err := target.AskTime(ctx)
	if apart := time.Duration(max(before-there, there-after)) * time.Millisecond; err == nil && apart > expirySlack {
		return fmt.Errorf("the two clusters' clocks are %v apart, which would change every key's lifetime; set them right first", apart)
	}
	return err
}

func (c *clusterCopy) describe() string {
	if left := c.loading.Load(); left > 0 {
		return fmt.Sprintf("copied %d of %d shards, and checked %d keys", int64(len(c.shards))-left, len(c.shards), c.checked.Load())
	}
	now, lag := clock.Now(), time.Duration(0)
	for _, s := range c.shards {
		lag = max(lag, now.Sub(shard.Instant(s.caughtUp.Load())))
	}
	return fmt.Sprintf("following: lag %.1f s, %d changes", lag.Seconds(), c.changes.Load())
}

// conclude compares the keys that changed last, and then looks for writes to the source since the last that were taken.
func (c *clusterCopy) conclude(ctx context.Context) error {
	began := clock.Now()
	client, err := c.source.Dial(ctx)
	if err != nil {
		return fmt.Errorf("the source: %w", err)
	}
	defer client.Close()
	differing, err := c.compare(ctx, func(check func(expectation) error) error { return c.expectRecent(ctx, client, check) })
	if err != nil {
		return err
	}
	if c.cutsOver {
		if err := clock.Sleep(ctx, leastWatch-clock.Now().Sub(began)); err != nil {
			return err
		}
	}
	var mu sync.Mutex
	err = c.source.Logs().EachShard(ctx, func(ctx context.Context, id shard.ID) error {
		return c.shards[id].catchUp(ctx, 0, func(entries []shard.Entry) error {
			mu.Lock()
			defer mu.Unlock()
			return c.noteLate(entries, &differing)
		})
	})
	return cmp.Or(err, c.complain(differing))
}

func (c *clusterCopy) expectRecent(ctx context.Context, source *cascade.Client, check func(expectation) error) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(checksInFlight)
	for _, s := range c.shards {
		for _, key := range slices.Compact(slices.Sorted(slices.Values(s.recent))) {
			reads.Go(func() error {
				e, err := expectAsIn(ctx, source, key)
				if err != nil {
					return fmt.Errorf("cannot read %q from the source: %w", key, err)
				}
				return check(e)
			})
		}
	}
	return reads.Wait()
}

// expectAsIn reads a stored key from a cluster.
func expectAsIn(ctx context.Context, client *cascade.Client, key string) (e expectation, _ error) {
	err := outlast(ctx, func() error {
		e = expectation{key: key, database: shard.DatabaseOf([]byte(key))}
		session, name := e.placeIn(client)
		item, err := session.Type(ctx, name)
		switch {
		case err != nil || !item.Exists():
			return err
		case item.Type == shard.TypeHash:
			e.holds, e.expiresAt = item.Type, deadlineOf(item)
			return e.addFields(ctx, session, name)
		case item.Type == shard.TypeString:
			e.digest = digest{holds: item.Type, members: 1} // So that its value is read.
		}
		got, err := e.readFrom(ctx, client)
		e.digest, e.expiresAt = got.digest, got.expiresAt
		return err
	})
	return e, err
}

// noteLate takes entries that are not copied. Their keys may well differ. A cut-over allows only those of expiries.
func (c *clusterCopy) noteLate(entries []shard.Entry, differing *[]string) error {
	for _, entry := range entries {
		for change := range command.Changes(entry) {
			if _, name := change.Place(); !entry.IsExpiry() && c.cutsOver {
				return fmt.Errorf("do not cut over: the source is still being written, as by a %q of %.100q; "+
					"import again into an empty cluster, and stop all writers before the interrupt", change.Word(), name)
			} else if !entry.IsExpiry() {
				c.changedLate.Add(1)
			}
			*differing = slices.DeleteFunc(*differing, func(key string) bool {
				return key == string(change.Key) || change.Kind == shard.DeleteTag && string(shard.Tag([]byte(key))) == string(change.Key)
			})
		}
	}
	return nil
}
