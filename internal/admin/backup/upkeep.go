package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// keepUp looks for files that the store has lost, and deletes those that the stored catalog no longer needs.
// It fails only if nothing in the archive can be restored any more.
func (w *groupWriter) keepUp(ctx context.Context) error {
	const timesPerRetention = 100
	period := max(pollEvery, min(maxUpkeepPause, w.retention/timesPerRetention))
	afterFailure := complainEvery // It grows, since each round lists the whole log.
	for pruned, wait := segmentNumber(0), time.Duration(0); clock.Sleep(ctx, wait) == nil; {
		err := w.checkRoots(ctx)
		if errors.Is(err, errUseless) {
			return err
		} else if err == nil {
			err = w.findLosses(ctx)
		}
		if oldest := w.stored.Load().oldest; err == nil && oldest > pruned {
			if err = w.prune(ctx, oldest); err == nil {
				pruned = oldest
			}
			w.dropVersions(ctx, oldest)
		}
		if err == nil || ctx.Err() != nil {
			wait, afterFailure = period, complainEvery
			continue
		}
		w.complain(err)
		wait = min(period, afterFailure)
		afterFailure = 2 * wait
	}
	return nil
}

// prune deletes the files before a number, and what killed runs have left among them.
func (w *groupWriter) prune(ctx context.Context, oldest segmentNumber) error {
	store, old := w.archive.store, func(name string) bool { return 0 < numberOf(name) && numberOf(name) < oldest }
	if err := store.DropDrafts(ctx, baseFolder(w.group), old); err != nil && ctx.Err() == nil { // The right to do so is optional.
		w.keptDrafts.Do(func() { fmt.Fprintf(w.progress, "%v; while that lasts, the uploads of killed runs stay\n", err) })
	}
	return errors.Join(
		depot.RemoveAll(ctx, store, baseFolder(w.group), old),
		depot.RemoveAll(ctx, store, logFolder(w.group), old),
	)
}

// dropVersions deletes what a bucket with versioning has kept of the pruned files. Its owner may forbid that, so a failure is told only once.
func (w *groupWriter) dropVersions(ctx context.Context, oldest segmentNumber) {
	for _, folder := range []string{baseFolder(w.group), logFolder(w.group)} {
		if err := w.archive.store.DropRemoved(ctx, folder, path.Base(segmentName(w.group, oldest))); err != nil && ctx.Err() == nil {
			w.keptVersions.Do(func() {
				fmt.Fprintf(w.progress, "%v; while that lasts, a bucket with versioning keeps deleted data\n", err)
			})
		}
	}
}
