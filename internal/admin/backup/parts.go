package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// targets returns the shards that share slots with a part.
func (r *restore) targets(part shard.ID) (ids []shard.ID) {
	parts := len(r.manifest.Shards)
	first, last := shard.FirstSlot(part, parts), shard.FirstSlot(part+1, parts)-1
	for id := first.Shard(r.shards); id <= last.Shard(r.shards); id++ {
		ids = append(ids, id)
	}
	return ids
}

// targetsOf takes parts in order.
func (r *restore) targetsOf(parts []shard.ID) (ids []shard.ID) {
	for _, part := range parts {
		ids = append(ids, r.targets(part)...)
	}
	return slices.Compact(ids)
}

// groupOfPart returns the group whose run stores a part.
func (r *restore) groupOfPart(part shard.ID) placement.GroupID {
	targets := r.targets(part)
	return r.groupOf(targets[len(targets)/2])
}

// storeParts stores a few parts for each group at a time. After a failure it finishes those that it has begun.
func (r *restore) storeParts(ctx context.Context, parts []shard.ID) (Loaded, error) {
	if err := r.check(ctx, parts, r.progress); err != nil {
		return Loaded{}, err
	}
	newer, err := r.newerKeys(ctx, r.targetsOf(parts))
	if err != nil {
		return Loaded{}, err
	}
	var t tally
	defer report(r.progress, func() string {
		return fmt.Sprintf("stored %d of %d files, %d rows", t.shards.Load(), len(parts), t.rows.Load())
	})()
	var mu sync.Mutex
	var all Loaded
	order, atOnce := inTurns(parts, r.groupOfPart)
	r.window.allow(atOnce * maxWindow)
	err = each(ctx, order, atOnce, func(_ context.Context, part shard.ID) error {
		done, err := r.storePart(ctx, part, newer, &t)
		mu.Lock()
		defer mu.Unlock()
		all.add(done)
		return err
	})
	return all, err
}

func (r *restore) storePart(ctx context.Context, part shard.ID, newer map[string]bool, t *tally) (Loaded, error) {
	var kept atomic.Int64
	warn := sync.OnceFunc(func() {
		fmt.Fprintln(r.progress, "this backup was taken during a restore, so it may lack rows of the backup that was being restored")
	})
	source := func(emit emitter) error {
		return r.read(ctx, part, r.counts[part]+1, func(row item, line Line) error {
			switch {
			case shard.Reserved(row.Key):
				warn()
			case !newer[string(row.Key)]:
				return emit(row, line)
			case !row.continues:
				kept.Add(1)
			}
			return nil
		})
	}
	var rows int64
	counted := time.Now()
	done, err := r.load(ctx, r.locks, new(holdback), r.counts[part], source, func(ctx context.Context, done Loaded) error {
		t.rows.Add(done.Rows - rows)
		if rows = done.Rows; time.Since(counted) < checkpointEvery {
			return nil
		}
		counted = time.Now()
		return r.count(ctx, part, done.Through)
	})
	done.add(Loaded{Rows: kept.Load(), Kept: kept.Load()})
	if err != nil {
		return done, err
	}
	t.shards.Add(1)
	return done, r.count(ctx, part, wholePart)
}

// newerKeys returns those that an application wrote between the restore's look for data and its locks.
// Their versions are from before the renewal, and those of the restore's own rows from after it.
func (r *restore) newerKeys(ctx context.Context, ids []shard.ID) (map[string]bool, error) {
	if r.head.Empty {
		return nil, nil
	}
	var mu sync.Mutex
	keys := map[string]bool{}
	return keys, r.sideBySide(ctx, ids, func(ctx context.Context, id shard.ID) error {
		if r.locks[id] == nil {
			return nil
		}
		_, err := r.readShard(ctx, id, visitor(func(row item) error {
			if row.Version.Generation() < r.locks[id].Generation {
				mu.Lock()
				defer mu.Unlock()
				keys[string(row.Key)] = true
			}
			return nil
		}))
		return err
	})
}

// visitor is a rowSink that has nothing to discard.
type visitor func(item) error

func (visitor) begin() error         { return nil }
func (v visitor) add(row item) error { return v(row) }

// BeginRestore is Restore up to the first row.
func (c *Cluster) BeginRestore(ctx context.Context, from Origin, resume bool) error {
	r, err := c.newRestore(ctx, from)
	if err != nil {
		return err
	}
	for i := range r.replays {
		r.replays[i].dry = true
	}
	if err = r.start(ctx, resume); err == nil {
		err = r.prepare(ctx)
	}
	return r.explain(err)
}

var errNotBegun = errors.New("no restore of this backup is ready for rows; run it once with --begin first")

// RestoreGroup checks and stores the files of one group, in a restore that has begun. It writes under the
// locks as they are, so it runs beside other groups, and ends when a run takes the restore over to finish it.
func (c *Cluster) RestoreGroup(ctx context.Context, from Origin, group placement.GroupID) (Loaded, error) {
	if err := checkGroup(group, len(c.groups())); err != nil {
		return Loaded{}, err
	}
	r, err := c.newRestore(ctx, from)
	if err != nil {
		return Loaded{}, err
	}
	defer r.close()
	others := func(part shard.ID) bool { return r.groupOfPart(part) != group }
	parts := slices.DeleteFunc(firstShards(len(r.counts)), others)
	if err := r.join(ctx, r.targetsOf(parts)); err != nil {
		return Loaded{}, err
	}
	done, err := r.storeParts(ctx, slices.DeleteFunc(parts, func(part shard.ID) bool { return r.counts[part] == wholePart }))
	if conflicts(err) {
		err = errOverruled
	}
	return done, err
}

// join reads the head's lock and those of some shards, and takes none.
func (r *restore) join(ctx context.Context, ids []shard.ID) (err error) {
	if r.head, err = r.readLock(ctx, r.headShard()); err != nil || r.head.version == 0 {
		return cmp.Or(err, errNotBegun)
	}
	err = each(ctx, ids, batchesInFlight, func(ctx context.Context, id shard.ID) error {
		l, err := r.readLock(ctx, id)
		if err != nil || l.version == 0 || l.Bare || l.seen < l.Generation {
			return cmp.Or(err, errNotBegun)
		}
		r.locks[id] = l
		return nil
	})
	if err != nil {
		return err
	}
	r.distrustCounts()
	// A run that takes over starts with the head. If it has not by now, it will fence this one in every shard.
	return r.stillLeads(ctx)
}
