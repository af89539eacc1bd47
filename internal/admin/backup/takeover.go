package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cascade-kv/cascade/internal/admin/depot"
)

// checkReadable comes before any claim, so that a run which could not go on ends no other.
func (w *groupWriter) checkReadable(ctx context.Context) error {
	if _, err := w.archive.newestState(ctx, w.group); !depot.IsLost(err) {
		return err
	}
	return nil
}

// takeOver ends the run that wrote the group before, and goes on from its newest segment.
func (w *groupWriter) takeOver(ctx context.Context) (err error) {
	store := w.archive.store
	if w.claim, err = takeClaim(ctx, store, writerFolder(w.group), everyGroup, []byte("\n")); err != nil {
		return err
	}
	newest, err := w.archive.newestSegment(ctx, w.group)
	for ; err == nil; newest++ {
		if err = w.goOnFrom(ctx, newest); !errors.Is(err, errTakenOver) {
			break
		}
		err = w.claim.check(ctx) // If it holds, an earlier run has stored one more segment.
	}
	if err == nil { // The storage may allow no deletes.
		_ = depot.RemoveAll(ctx, store, w.claim.folder, func(name string) bool { return name < w.claim.name })
	}
	return err
}

// goOnFrom stores the run's first segment. An earlier run checks its claim before each of its own, so it can have only the next
// one on its way. Some buckets would let that replace this run's. So that number gets a void segment, on which nothing depends.
func (w *groupWriter) goOnFrom(ctx context.Context, newest segmentNumber) (err error) {
	if w.next, err = w.archive.stateAt(ctx, w.group, newest); depot.IsLost(err) {
		err = w.goBack(ctx, newest, err)
	}
	if err != nil {
		return err
	}
	w.retention = cmp.Or(w.Retention, w.next.Retention, defaultRetention)
	w.next.Number, w.next.Writer, w.next.Retention = newest+1, w.claim.name, w.retention
	if newest > 0 || len(w.claim.earlier) > 0 {
		w.next.Void, w.newCatalog = append(w.next.Void, w.next.Number), true
		if err := w.upload(ctx, w.seal(ctx)); err != nil {
			return err
		}
	}
	w.newCatalog = true
	return w.upload(ctx, w.seal(ctx))
}

// goBack gives up the segments since the last state that can be read, which leaves a gap in every shard.
func (w *groupWriter) goBack(ctx context.Context, newest segmentNumber, why error) (err error) {
	retention := w.next.Retention
	if w.next, err = w.archive.lastReadableState(ctx, w.group, newest); err != nil || w.next.Number == newest {
		return err
	}
	for _, id := range w.ids {
		w.next.endLog(id)
	}
	w.next.LastGap, w.next.Retention = w.now(), cmp.Or(retention, w.next.Retention)
	fmt.Fprintf(w.progress, "ALERT: the archive has a gap in group %d after its segment %d, as %v; taking new bases\n", w.group, w.next.Number, why)
	return nil
}

// lostOnlyItsClaim reports that the store shows the run's last segment, and still no claim.
func (w *groupWriter) lostOnlyItsClaim(ctx context.Context) bool {
	version, err := w.archive.store.Version(ctx, segmentName(w.group, w.stored.Load().number))
	return err == nil && version != depot.Absent && errors.Is(w.claim.check(ctx), errNoClaims)
}

// upload counts a segment as stored only if the run's claim holds before and after. The name alone shows
// nothing: it is also free once a later run has pruned it, or while the archive's volume is away.
func (w *groupWriter) upload(ctx context.Context, s sealedSegment) error {
	if err := w.claim.check(ctx); err != nil {
		return err
	}
	err := w.archive.store.Create(ctx, s.name, s.data)
	if errors.Is(err, fs.ErrExist) { // An attempt whose answer was lost may have written it.
		var own bool
		if own, err = depot.Holds(ctx, w.archive.store, s.name, s.data); err == nil && !own {
			err = errTakenOver
		}
	}
	if err == nil {
		err = w.claim.check(ctx)
	}
	if err == nil {
		w.stored.Store(&s.state)
	}
	return err
}
