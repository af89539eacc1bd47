package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// loss is a file without which a base can be restored only until some moment, or if that is zero not at all.
type loss struct {
	missing string
	until   shard.WallTime
}

// findLosses notes each base that is not in the store, or whose log has a hole. A tracker whose last one is among them starts afresh.
func (w *groupWriter) findLosses(ctx context.Context) error {
	store, newest := w.archive.store, w.stored.Load().number
	wanted, void := w.listedBases() // First, so that the store's lists have all of their files.
	bases, err := store.List(ctx, baseFolder(w.group))
	if err != nil {
		return err
	}
	segments, err := store.List(ctx, logFolder(w.group))
	if err != nil {
		return err
	}
	first, holes := newest+1, []segmentNumber{}
	for _, b := range wanted {
		first = min(first, b.Segment)
	}
	for number := first; number <= newest; number++ {
		if !listed(segments, segmentName(w.group, number)) && !slices.Contains(void, number) {
			holes = append(holes, number)
		}
	}
	for _, b := range wanted {
		found, last := loss{missing: b.File}, segmentNumber(0)
		if listed(bases, b.File) {
			next, _ := slices.BinarySearch(holes, b.Segment)
			if next == len(holes) {
				continue
			}
			found.missing, last = segmentName(w.group, holes[next]), holes[next]-1
		}
		if err := w.confirmLoss(ctx, b, found, last, void); err != nil {
			return err
		}
	}
	w.surveyed.Store(true)
	return nil
}

func listed(names []string, file string) bool {
	_, found := slices.BinarySearch(names, path.Base(file))
	return found
}

func (w *groupWriter) listedBases() (bases []base, void []segmentNumber) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, id := range w.ids {
		bases = append(bases, w.next.Catalog[id]...)
	}
	return bases, slices.Clone(w.next.Void)
}

// confirmLoss notes a loss, after which the log of a base goes on through the segment last.
func (w *groupWriter) confirmLoss(ctx context.Context, b base, found loss, last segmentNumber, void []segmentNumber) error {
	w.mu.Lock()
	known := w.losses[b.File].missing == found.missing
	w.mu.Unlock()
	if known {
		return nil
	}
	for ; last >= b.Segment && found.until == 0; last-- {
		if h, _, err := w.archive.readSegment(ctx, w.group, last, headerOnly); err != nil && !depot.IsLost(err) {
			return err
		} else if err == nil && !slices.Contains(void, last) {
			found.until = h.Tails[b.Shard].Through
		}
	}
	gone, err := w.isGone(ctx, found.missing)
	if gone {
		w.noteLoss(b, found)
	}
	return err
}

// isGone reports that a file is absent while the run's claim is there. So the volume is not just away, and no later run has pruned it.
func (w *groupWriter) isGone(ctx context.Context, name string) (bool, error) {
	for range 2 {
		if version, err := w.archive.store.Version(ctx, name); err != nil || version != depot.Absent {
			return false, err
		}
		if err := w.claim.check(ctx); err != nil {
			return false, err
		}
	}
	return true, nil
}

// findDamage reads the bases that an earlier run has left, one at a time.
func (w *groupWriter) findDamage(ctx context.Context, bases []base) {
	for len(bases) > 0 {
		b := bases[0]
		_, err := checkPart(ctx, w.archive.store, &b.Part)
		if errors.Is(err, depot.ErrDamaged) {
			w.noteLoss(b, loss{missing: b.File})
		}
		if err == nil || depot.IsLost(err) {
			bases = bases[1:]
		} else if clock.Sleep(ctx, complainEvery) != nil {
			return
		}
	}
}

var errUseless = errors.New("nothing in the archive can be restored without it; put it back, or name a new folder")

func (w *groupWriter) checkRoots(ctx context.Context) error {
	for _, name := range w.roots {
		if gone, err := w.isGone(ctx, name); err != nil {
			return err
		} else if gone {
			return fmt.Errorf("%s is gone, and %w", depot.Path(w.archive.store, name), errUseless)
		}
	}
	return nil
}

func (w *groupWriter) noteLoss(b base, found loss) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.losses[b.File] = found; w.shorten(b.Shard) {
		fmt.Fprintf(w.progress, "ALERT: the storage has lost %s, so the archive lacks some earlier moments of shard %d\n", found.missing, b.Shard)
		w.next.LastGap = w.now()
	}
}

// shorten makes a shard's bases say what their losses have left of them, but for one whose log goes on.
// It reports that some moment is no longer covered. The caller holds w.mu.
func (w *groupWriter) shorten(id shard.ID) (uncovers bool) {
	bases, open := w.next.Catalog[id], w.lastBase(id)
	for i, b := range bases {
		found, lost := w.losses[b.File]
		if until := max(found.until, b.From-1); lost && open != &bases[i] && (b.Until == 0 || until < b.Until) {
			bases[i].Until, w.newCatalog = until, true
			uncovers = uncovers || i+1 == len(bases) || until+1 < bases[i+1].From
		}
	}
	w.next.Catalog.dropEmpty(id)
	return uncovers
}

// lostFile returns one that a restore to the end of a shard's log would need, or "".
func (w *groupWriter) lostFile(id shard.ID) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if b := w.lastBase(id); b != nil {
		return w.losses[b.File].missing
	}
	return ""
}

// uncovered counts the shards of a stored state that cannot be restored to its end.
func (w *groupWriter) uncovered(stored *storedState) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	count := len(w.ids)
	for _, b := range stored.lastBases {
		if _, lost := w.losses[b.File]; !lost {
			count--
		}
	}
	return count
}

// lastReadableState returns the newest state up to a segment whose header and catalog the store still has, and that cannot change.
func (a *archive) lastReadableState(ctx context.Context, group placement.GroupID, through segmentNumber) (header, error) {
	names, err := a.store.List(ctx, logFolder(group))
	if err != nil {
		return header{}, err
	}
	for _, name := range slices.Backward(names) {
		number := numberOf(name)
		if len(name) != numberDigits || number > through {
			continue
		}
		switch h, err := a.stateAt(ctx, group, number); {
		case depot.IsLost(err) && h.Number == number: // All since the lost catalog lack it too.
			through = h.CatalogIn - 1
		case !depot.IsLost(err) && !slices.Contains(h.Void, number):
			return h, err
		}
	}
	return a.stateAt(ctx, group, 0)
}
