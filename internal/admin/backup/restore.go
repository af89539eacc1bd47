package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/shard"
)

// restore is one run of Restore.
type restore struct {
	*Cluster
	*source
	// marker is a key that exists from when every shard is locked until the end. It ends in the manifest's
	// checksum, so a run can resume only into a cluster that this backup was being restored to.
	marker  []byte
	through Line    // The marker's value. Release 3b92399 counted its rows there, and wrote it before the last lock.
	counts  []Line  // By part, the rows that earlier runs have stored.
	head    *lock   // Of the marker's shard. It is taken first and released last.
	locks   []*lock // By shard, those under which the run stores rows.
	opened  []*lock // By shard, those that it leaves alone.
}

// Restore checks a backup, and stores its rows. The cluster must be empty,
// or with resume hold an unfinished restore of the same backup. Before the first row,
// every shard stops serving others, and gets new positions. A key that an application
// has written by then is newer than the backup, and is kept.
func (c *Cluster) Restore(ctx context.Context, from Origin, resume bool) (Loaded, error) {
	r, err := c.newRestore(ctx, from)
	if err != nil {
		return Loaded{}, err
	}
	defer r.close()
	if err := r.start(ctx, resume); err != nil {
		return Loaded{}, r.explain(err)
	}
	done, err := r.finish(ctx)
	if err != nil {
		return done, r.explain(err)
	}
	return done, r.reportOpened()
}

// start checks the files, takes the locks, and gives the cluster the backup's homes.
func (r *restore) start(ctx context.Context, resume bool) error {
	if err := r.requireCovered(firstShards(len(r.counts))); err != nil {
		return err
	}
	if err := r.check(ctx, r.missingParts(), r.progress); err != nil {
		return err
	}
	if r.cut != nil {
		fmt.Fprintf(r.progress, "restoring the archive %s; %s\n", r.cut, r.covers)
	}
	if err := r.checkHomes(ctx, r.manifest); err != nil {
		return err
	}
	if err := r.begin(ctx, resume); err != nil {
		return err
	}
	return r.adoptHomes(ctx)
}

// reportOpened names the shards that got no rows. One that is still in the generation of a renewal was opened with all of them.
func (r *restore) reportOpened() error {
	var whole, doubtful []shard.ID
	for _, l := range r.opened {
		if l != nil && l.seen.Renewed() {
			whole = append(whole, l.shard)
		} else if l != nil {
			doubtful = append(doubtful, l.shard)
		}
	}
	if len(whole) > 0 {
		fmt.Fprintf(r.progress, "left alone, as an earlier run had finished there: %s\n", survey.Named("shard", whole))
	}
	if len(doubtful) > 0 {
		return fmt.Errorf("the restore has ended, but rows may be missing from %s, which an accepted loss had opened to other writes; "+
			"to be sure of every row, restore into a new cluster", survey.Named("shard", doubtful))
	}
	return nil
}

func (c *Cluster) newRestore(ctx context.Context, from Origin) (*restore, error) {
	if err := c.router.CheckLevel(); err != nil {
		return nil, err
	}
	s, err := from.open(ctx, c.unfinishedCut)
	if err != nil {
		return nil, err
	}
	r := &restore{
		Cluster: c, source: s, marker: []byte(shard.RestorePrefix + s.manifest.Checksum),
		locks: make([]*lock, c.shards), opened: make([]*lock, c.shards),
	}
	return r, r.readCounts(ctx)
}

// explain says whether a run that failed should be resumed.
func (r *restore) explain(err error) error {
	switch {
	case conflicts(err) || errors.Is(err, errOverruled):
		return errOverruled
	case err != nil && r.head != nil:
		return unfinished(err)
	}
	return err
}

// begin returns once the run holds every lock that the restore has not released for good.
func (r *restore) begin(ctx context.Context, resume bool) error {
	begun, occupied, err := r.claim(ctx, resume)
	for conflicts(err) { // Another run, or a failover, came between the look and the claim.
		begun, occupied, err = r.claim(ctx, resume)
	}
	if err != nil {
		return err
	}
	if occupied == nil {
		if err = r.takeRest(ctx, func(l *lock) bool { return begun && l != nil && r.leaves(l) }); err == nil {
			return r.mark(ctx) // Every shard has been locked.
		}
		if begun || !errors.Is(err, errOtherBackup) {
			return err
		}
	}
	// The restore never began, and now cannot.
	if err := r.takeRest(ctx, func(l *lock) bool { return l == nil || l.version == 0 }); err != nil {
		return err
	}
	if err := r.release(ctx); err != nil {
		return err
	}
	r.head = nil
	return cmp.Or(occupied, errOtherBackup)
}

// leaves reports that a shard has been opened, and notes that.
func (r *restore) leaves(l *lock) bool {
	if l.opened() {
		r.opened[l.shard] = l
	}
	return l.opened()
}

// claim takes the head's lock. If an earlier run left locks without having begun, and the cluster has been used since, occupied says so.
func (r *restore) claim(ctx context.Context, resume bool) (begun bool, occupied, err error) {
	head, err := r.readLock(ctx, shard.Of(r.marker, r.shards))
	if err != nil {
		return false, nil, err
	}
	marker, err := r.readMarker(ctx, head.shard)
	if err != nil {
		return false, nil, err
	}
	if begun = marker.Version != 0; !resume && (begun || head.version != 0) {
		return false, nil, unfinished(errors.New("the cluster holds a part of this backup"))
	}
	if begun && (head.Early || !head.valued) { // It may have left shards open, in which more rows could undo a delete.
		return false, nil, errEarlyRelease
	}
	if resume {
		if begun, err = r.hasBegun(ctx, begun); err != nil {
			return false, nil, err
		}
	}
	if !begun {
		if occupied, err = r.findRow(ctx); err != nil || occupied != nil && head.version == 0 && marker.Version == 0 {
			return false, nil, cmp.Or(err, occupied)
		}
	}
	head.Bare, head.Empty = begun && head.opened(), begun && head.Empty
	if err := r.take(ctx, head, marker); err != nil {
		return false, nil, err
	}
	if r.head = head; head.Bare {
		r.opened[head.shard] = head
	} else {
		r.locks[head.shard] = head
	}
	return begun, occupied, nil
}

// readMarker sets through, and returns a check that the marker is still as it was.
func (r *restore) readMarker(ctx context.Context, id shard.ID) (shard.Op, error) {
	rows, at, err := r.get(ctx, id, r.marker)
	if err != nil {
		return shard.Op{}, err
	}
	var through uint64
	if rows[0].Exists() {
		if through, err = strconv.ParseUint(string(rows[0].Value), 10, 63); err != nil {
			return shard.Op{}, fmt.Errorf("the key %s has been changed: %w", r.marker, err)
		}
	}
	r.through = Line(through)
	return shard.Unchanged(r.marker, rows[0].Version, at), nil
}

// hasBegun reports that every shard has been locked. A renewal shows that, even if an accepted loss has taken the marker.
func (r *restore) hasBegun(ctx context.Context, marked bool) (bool, error) {
	var renewed, open atomic.Bool
	err := eachShardBy(ctx, r.shards, batchesInFlight, func(ctx context.Context, id shard.ID) error {
		l, err := r.readLock(ctx, id)
		switch {
		case errors.Is(err, errOtherBackup):
			return nil
		case err != nil:
		case l.version == 0 && !l.opened():
			open.Store(true)
		case l.version != 0 && l.seen >= l.Generation:
			renewed.Store(true)
		}
		return err
	})
	if open.Load() {
		return r.through > 0, err
	}
	return marked || renewed.Load(), err
}

// finish stores the rows that are missing, and opens the shards.
func (r *restore) finish(ctx context.Context) (Loaded, error) {
	if err := r.prepare(ctx); err != nil {
		return Loaded{}, err
	}
	done, err := r.storeParts(ctx, r.missingParts())
	if err == nil {
		err = r.end(context.WithoutCancel(ctx))
	}
	return done, err
}

// prepare gives the locked shards their new positions, after which they can take rows.
func (r *restore) prepare(ctx context.Context) error {
	defer report(r.progress, func() string { return "giving the shards new positions" })()
	// A renewal would hide a loss that came before it, so the counts go back first.
	if slices.ContainsFunc(r.locks, func(l *lock) bool { return l != nil && l.lostBelow() }) {
		if err := r.forgetCounts(ctx); err != nil {
			return err
		}
	}
	if err := r.readCounts(ctx); err != nil {
		return err
	}
	counted := r.hasStored()
	for _, l := range r.locks {
		if l != nil {
			l.counted = counted
		}
	}
	if err := r.renewAll(ctx, r.locks); err != nil {
		return err
	}
	if r.distrustCounts(); r.head.Empty {
		return nil
	}
	occupied, err := r.findRow(ctx)
	if err != nil || occupied != nil {
		return err
	}
	r.head.Empty = true
	return r.take(ctx, r.head)
}

// end opens the shards, unless one has lost rows while they were being stored.
func (r *restore) end(ctx context.Context) error {
	err := eachShardBy(ctx, r.shards, batchesInFlight, func(ctx context.Context, id shard.ID) error {
		if r.locks[id] == nil {
			return nil
		}
		at, err := r.committed(ctx, id)
		if err == nil && at.Generation() != r.locks[id].seen {
			return cmp.Or(r.stillLeads(ctx), lostDuringRestore(id))
		}
		return err
	})
	if err != nil {
		return err
	}
	return r.release(ctx)
}

func lostDuringRestore(id shard.ID) error {
	return fmt.Errorf("shard %d was recovered with a loss during the restore", id)
}

// mark says that the restore has begun.
func (r *restore) mark(ctx context.Context) error {
	return r.write(ctx, r.head.check(), shard.Op{Kind: shard.OpPut, Key: r.marker, Value: strconv.AppendInt(nil, int64(r.through), 10)})
}

// findRow says in occupied that the cluster has a key other than locks and this backup's marker.
func (r *restore) findRow(ctx context.Context) (occupied, err error) {
	err = r.sideBySide(ctx, firstShards(r.shards), func(ctx context.Context, id shard.ID) error {
		_, err := r.readShard(ctx, id, noRows{own: []string{string(r.marker), string(shard.RestoreLock(id, r.shards))}})
		return err
	})
	if found, ok := errors.AsType[sinkError](err); ok {
		return found, nil
	}
	return nil, err
}

// noRows is a rowSink that fails at the first row that is not its own.
type noRows struct{ own []string }

func (noRows) begin() error { return nil }

func (n noRows) add(row item) error {
	if slices.Contains(n.own, string(row.Key)) {
		return nil
	}
	return fmt.Errorf("the cluster already has data, such as the key %.100q in database %d, and no unfinished restore of this backup; restore into a new cluster",
		shard.NameOf(row.Key), shard.DatabaseOf(row.Key))
}
