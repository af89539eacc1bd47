package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

var (
	errOverruled    = errors.New("another run has taken this restore over, so this one changes nothing more")
	errOtherBackup  = errors.New("the cluster holds an unfinished restore of another backup; finish that with --resume, or restore into a new cluster")
	errEarlyRelease = errors.New("a release before 3b92399 began this restore; finish it with the `cascade` of 3b92399, or restore into a new cluster")
)

// lock is a shard's shard.RestoreLock as one run last saw or wrote it. Every write of the run checks that
// it is still so. A run that resumes writes each lock again, and so fences the runs before it.
type lock struct {
	lockValue
	shard   shard.ID
	key     []byte
	version shard.Position // Zero if there is no lock.
	readAt  shard.Position
	seen    shard.Generation // The shard's, when the run last looked.
	valued  bool             // That of a release before 3b92399 is empty.
	counted bool             // The run means to skip rows that an earlier one stored.
}

// lockValue is what a lock's row holds.
type lockValue struct {
	Backup     string           `json:"backup"`         // The manifest's checksum.
	Generation shard.Generation `json:"generation"`     // The one that the rows go into.
	Bare       bool             `json:"bare,omitempty"` // It is only a run's claim, in a head that had been opened.
	// Empty, in the head, says that the cluster had no key once it was locked. So all its rows are the restore's own.
	Empty bool `json:"empty,omitempty"`
	// Cut is where the restore ends in an archive, which may grow while it runs.
	Cut *cut `json:"cut,omitempty"`
	// Early, in the head, is how 3b92399 marked an earlier release's restore.
	Early bool `json:"early,omitempty"`
}

// check starts a write under the lock.
func (l *lock) check() shard.Op { return shard.Unchanged(l.key, l.version, l.readAt) }

// intact reports that the shard has every row that was counted as stored. An accepted loss would have changed its generation.
func (l *lock) intact() bool { return l.seen == l.Generation }

// lostBelow reports an accepted loss that the shard's renewal would hide.
func (l *lock) lostBelow() bool { return l.seen != 0 && l.seen < l.Generation }

// opened reports, of a restore that has begun, that the shard has lost its lock: at the end, or in an accepted loss. It may be in use
// and so gets no more rows, which could undo a delete. Either came with a generation.
func (l *lock) opened() bool { return l.Bare || l.version == 0 && l.seen != 0 }

func conflicts(err error) bool {
	refusal, ok := errors.AsType[*wire.Refusal](err)
	return ok && refusal.Code == wire.Conflict
}

// readLock returns a shard's lock, or the one that it should get if it has none.
func (r *restore) readLock(ctx context.Context, id shard.ID) (*lock, error) {
	l := &lock{shard: id, key: shard.RestoreLock(id, r.shards), lockValue: lockValue{Backup: r.manifest.Checksum, Cut: r.cut}}
	rows, at, err := r.get(ctx, id, l.key)
	if err != nil {
		return nil, err
	}
	row := rows[0]
	l.version, l.readAt, l.seen = row.Version, at, at.Generation()
	if l.valued = len(row.Value) > 0; l.valued {
		l.lockValue = lockValue{} // Or the decoder would write into the cut that all locks share.
		if json.Unmarshal(row.Value, &l.lockValue) != nil || l.Backup != r.manifest.Checksum {
			return nil, errOtherBackup
		}
		return l, nil
	}
	if row.Exists() { // An earlier release made it.
		at = row.Version
	}
	if l.Generation = max(r.manifest.renewedGeneration(), at.Generation().AfterRenewal()); l.Generation > shard.MaxGeneration {
		return nil, fmt.Errorf("shard %d has used all its generations; restore into a new cluster", id)
	}
	return l, nil
}

// take makes a lock the run's own, unless it has changed since it was read, or another check fails.
func (r *restore) take(ctx context.Context, l *lock, checks ...shard.Op) error {
	value, err := json.Marshal(l.lockValue)
	if err != nil {
		return err
	}
	at, err := r.commit(ctx, append([]shard.Op{l.check(), {Kind: shard.OpPut, Key: l.key, Value: value}}, checks...))
	if err == nil {
		l.version = at
	}
	return err
}

// takeRest locks the shards other than the head, but for those that skip picks. That gets nil for another backup's lock.
func (r *restore) takeRest(ctx context.Context, skip func(*lock) bool) error {
	return eachShardBy(ctx, r.shards, batchesInFlight, func(ctx context.Context, id shard.ID) error {
		for id != r.head.shard {
			l, err := r.readLock(ctx, id)
			if (err == nil || errors.Is(err, errOtherBackup)) && skip(l) {
				return nil
			}
			if err != nil {
				return err
			}
			// A later run takes the head first. If it has not by now, whatever it does here follows the read.
			if err := r.stillLeads(ctx); err != nil {
				return err
			}
			if err = r.take(ctx, l); err == nil {
				r.locks[id] = l
			}
			if !conflicts(err) {
				return err
			}
		}
		return nil
	})
}

func (r *restore) stillLeads(ctx context.Context) error {
	rows, _, err := r.get(ctx, r.head.shard, r.head.key)
	if err == nil && rows[0].Version != r.head.version {
		return errOverruled
	}
	return err
}

// release opens the shards. The head and the marker go last, so that this can be resumed too.
func (r *restore) release(ctx context.Context) error {
	ctx = context.WithoutCancel(ctx)
	err := eachShardBy(ctx, r.shards, batchesInFlight, func(ctx context.Context, id shard.ID) error {
		if l := r.locks[id]; l != nil && l != r.head {
			return r.write(ctx, l.check(), shard.Op{Kind: shard.OpDelete, Key: l.key})
		}
		return nil
	})
	if err == nil {
		err = r.forgetCounts(ctx)
	}
	if err != nil {
		return err
	}
	return r.write(ctx, r.head.check(), shard.Op{Kind: shard.OpDelete, Key: r.head.key}, shard.Op{Kind: shard.OpDelete, Key: r.marker})
}
