package backup

import (
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// keepUp looks for files that the store has lost, and deletes those that the stored catalog no longer needs.
func (w *groupWriter) keepUp(ctx context.Context) {
	const timesPerRetention = 100
	for pruned, wait := segmentNumber(0), time.Duration(0); clock.Sleep(ctx, wait) == nil; wait = max(pollEvery, min(maxUpkeepPause, w.retention/timesPerRetention)) {
		err := w.findLosses(ctx)
		if oldest := w.stored.Load().oldest; err == nil && oldest > pruned {
			if err = w.prune(ctx, oldest); err == nil {
				pruned = oldest
			}
		}
		if err != nil && ctx.Err() == nil {
			w.complain(err)
		}
	}
}

// prune deletes the files before a number, and what killed runs have left among them.
func (w *groupWriter) prune(ctx context.Context, oldest segmentNumber) error {
	store, old := w.archive.store, func(name string) bool { return 0 < numberOf(name) && numberOf(name) < oldest }
	return errors.Join(
		depot.RemoveAll(ctx, store, baseFolder(w.group), old),
		depot.RemoveAll(ctx, store, logFolder(w.group), old),
		store.DropDrafts(ctx, baseFolder(w.group), old),
	)
}

// findLosses notes the shards whose last base, or a segment since, is not in the store. Their trackers then start afresh.
func (w *groupWriter) findLosses(ctx context.Context) error {
	store, stored := w.archive.store, w.stored.Load() // First, so that the lists have all of its files.
	bases, err := store.List(ctx, baseFolder(w.group))
	if err != nil {
		return err
	}
	segments, err := store.List(ctx, logFolder(w.group))
	if err != nil {
		return err
	}
	listed := func(names []string, file string) bool {
		_, found := slices.BinarySearch(names, path.Base(file))
		return found
	}
	hole := stored.number
	for listed(segments, segmentName(w.group, hole)) {
		hole--
	}
	for _, b := range stored.lastBases {
		missing := b.File
		if b.Segment <= hole {
			missing = segmentName(w.group, hole)
		} else if listed(bases, b.File) {
			continue
		}
		// The volume may only have been away, or a later run may have pruned the file.
		if version, err := store.Version(ctx, missing); err != nil || version != depot.Absent {
			return err
		}
		if err := w.claim.check(ctx); err != nil {
			return err
		}
		w.mu.Lock()
		w.losses[b.Shard] = loss{base: b.File, missing: missing}
		w.mu.Unlock()
	}
	w.surveyed.Store(true)
	return nil
}

// loss is a file without which a base, or the log from it, is of no use.
type loss struct{ base, missing string }

// lostFile returns one that a restore to the end of a shard's log would need, or "".
func (w *groupWriter) lostFile(id shard.ID) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if b := w.lastBase(id); b != nil && b.File == w.losses[id].base {
		return w.losses[id].missing
	}
	return ""
}

// uncovered counts the shards of a stored state that cannot be restored to its end.
func (w *groupWriter) uncovered(stored *storedState) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	count := len(w.ids)
	for _, b := range stored.lastBases {
		if b.File != w.losses[b.Shard].base {
			count--
		}
	}
	return count
}
