package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// fullSegmentBytes of entries are stored at once. No more are fetched until the segment before them has been stored.
const fullSegmentBytes = 8 << 20

// groupWriter gathers what the trackers of a group's shards fetch, and stores it as segments.
type groupWriter struct {
	*Archiver
	group     placement.GroupID
	ids       []shard.ID
	claim     *claim
	retention time.Duration
	places    *semaphore.Weighted // For bases, of which a donor gives only a few at once.
	full      chan struct{}
	stored    atomic.Pointer[storedState]
	surveyed  atomic.Bool // The run has looked for lost files.

	mu         sync.Mutex
	emptied    sync.Cond
	next       header // Of the segment that is being gathered. It always has the catalog.
	entries    []byte
	newCatalog bool
	losses     map[string]loss // By the file of a base.
}

// storedState sums up a group's newest segment.
type storedState struct {
	through, lastGap shard.WallTime
	number           segmentNumber
	lastBases        []base        // Of the shards whose logs go on.
	oldest           segmentNumber // The first that is needed.
}

func newGroupWriter(a *Archiver, group placement.GroupID) *groupWriter {
	w := &groupWriter{Archiver: a, group: group, ids: a.archive.Groups[group], places: semaphore.NewWeighted(shardsAtOnce), full: make(chan struct{}, 1)}
	w.emptied.L, w.losses = &w.mu, map[string]loss{}
	return w
}

// run has the trackers end before the last segment is sealed.
func (w *groupWriter) run(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	trackers, tracking := errgroup.WithContext(ctx)
	for _, id := range w.ids {
		trackers.Go(func() error { return (&tracker{groupWriter: w, id: id}).run(tracking) })
	}
	trackers.Go(func() error { return w.keepUp(tracking) })
	inherited := w.stored.Load().lastBases
	trackers.Go(func() error { w.findDamage(tracking, inherited); return nil })
	ended := make(chan struct{})
	go func() { _ = trackers.Wait(); close(ended) }()

	fetching, cancelFetching := withGrace(tracking)
	defer cancelFetching()
	storing, cancelStoring := withGrace(fetching)
	defer cancelStoring()
	err := w.keepStoring(storing, ended)
	stop()
	if unfetched := trackers.Wait(); !errors.Is(err, errTakenOver) {
		return errors.Join(err, unfetched)
	}
	return err
}

func (w *groupWriter) keepStoring(ctx context.Context, ended <-chan struct{}) error {
	for due, last := time.Tick(segmentEvery), false; !last; {
		select {
		case <-due:
		case <-w.full:
		case <-ended:
			last = true
		}
		segment := w.seal(ctx)
		for err := w.upload(ctx, segment); err != nil; err = w.upload(ctx, segment) {
			if errors.Is(err, errTakenOver) || errors.Is(err, depot.ErrCredentials) || clock.Sleep(ctx, pollEvery) != nil {
				return err
			}
			if errors.Is(err, errNoClaims) && w.lostOnlyItsClaim(ctx) {
				return fmt.Errorf("%s has been deleted, so this run cannot tell whether another has taken over; start it again", depot.Path(w.archive.store, w.claim.path()))
			}
			w.complain(err)
		}
		if last && segment.unasked != nil {
			if last = false; clock.Sleep(ctx, pollEvery) != nil {
				return fmt.Errorf("the archive may lack the newest homes: %w", segment.unasked)
			}
			continue
		}
		if !last && w.Unready() == "" {
			w.ready.Do(w.Ready)
		}
	}
	return nil
}

type sealedSegment struct {
	name    string
	data    []byte
	state   storedState
	unasked *route.Error // Why its homes may be out of date.
}

// seal ends the segment that is being gathered.
func (w *groupWriter) seal(ctx context.Context) sealedSegment {
	h, entries, state := w.cutOff()
	// Every node has a home before it gives a tag. So one that is asked now has those of all these entries.
	_, unasked := w.router.Homes(ctx, "", route.Plan{Timeout: pollEvery})
	w.mu.Lock()
	if layout := w.router.Layout(); layout.Version >= w.next.Layout {
		w.next.Layout, w.next.Homes = layout.Version, layout.AllHomes()
	}
	h.Layout, h.Homes = w.next.Layout, w.next.Homes
	w.mu.Unlock()
	return sealedSegment{segmentName(w.group, h.Number), encodeSegment(h, entries), state, unasked}
}

func (w *groupWriter) cutOff() (header, []byte, storedState) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.next.Catalog.expire(w.now()-millis(w.retention)) || w.newCatalog {
		pruned, _ := slices.BinarySearch(w.next.Void, w.next.Catalog.oldestSegment(w.ids))
		w.next.CatalogIn, w.next.Void = w.next.Number, w.next.Void[pruned:]
	}
	h, entries := w.next, w.entries
	state := storedState{number: h.Number, through: math.MaxInt64, lastGap: h.LastGap, oldest: h.Catalog.oldestSegment(w.ids)}
	h.Tails, h.Catalog = maps.Clone(h.Tails), catalog{}
	for _, id := range w.ids {
		if h.CatalogIn == h.Number {
			h.Catalog[id] = slices.Clone(w.next.Catalog[id])
		}
		state.through = min(state.through, cmp.Or(h.Tails[id].Through, shard.WallTime(w.archive.Started.UnixMilli())))
		if b := w.lastBase(id); b != nil {
			state.lastBases = append(state.lastBases, *b)
		}
	}
	w.next.Number, w.entries, w.newCatalog = h.Number+1, nil, false
	w.emptied.Broadcast()
	return h, entries, state
}

// lastBase returns the newest base of a shard whose log goes on, or nil. The caller holds w.mu.
func (w *groupWriter) lastBase(id shard.ID) *base {
	if bases := w.next.Catalog[id]; len(bases) > 0 && bases[len(bases)-1].Until == 0 {
		return &bases[len(bases)-1]
	}
	return nil
}

// tailOf returns the end of a shard's log, and when its last base was taken. That is zero if it needs one.
func (w *groupWriter) tailOf(id shard.ID) (_ tail, based shard.WallTime) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if b := w.lastBase(id); b != nil {
		based = b.From
	}
	return w.next.Tails[id], based
}

func (w *groupWriter) nextNumber() segmentNumber {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.next.Number
}

// extend adds encoded entries, which take a shard's log to end. It waits while the store is behind.
func (w *groupWriter) extend(ctx context.Context, id shard.ID, entries []byte, end tail) error {
	defer context.AfterFunc(ctx, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.emptied.Broadcast()
	})()
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.entries) >= fullSegmentBytes {
		if err := ctx.Err(); err != nil {
			return err
		}
		w.emptied.Wait()
	}
	end.Bytes = w.next.Tails[id].Bytes + int64(len(entries))
	if w.entries, w.next.Tails[id] = append(w.entries, entries...), end; len(w.entries) >= fullSegmentBytes {
		select {
		case w.full <- struct{}{}:
		default:
		}
	}
	return nil
}

// addBase lists a base that has been stored. The first of a new stretch of log starts that.
// It may hold any write before b.From, but is sure to hold only those from before it began.
func (w *groupWriter) addBase(b base, began shard.WallTime) {
	w.mu.Lock()
	defer w.mu.Unlock()
	end := w.next.Tails[b.Shard]
	if b.From = max(b.From, end.Through+1); end.Log != b.Log {
		end = tail{Log: b.Log, Last: b.Point, Through: max(end.Through, min(began, b.From)-1)}
	}
	end.Bytes = 0
	w.next.Tails[b.Shard], w.next.Catalog[b.Shard], w.newCatalog = end, append(w.next.Catalog[b.Shard], b), true
	w.next.Catalog.dropEmpty(b.Shard)
}

// endLog records a gap, and returns the moment after which it begins.
func (w *groupWriter) endLog(id shard.ID) shard.WallTime {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.next.endLog(id)
	w.shorten(id)
	w.next.LastGap, w.newCatalog = w.now(), true
	for _, b := range slices.Backward(w.next.Catalog[id]) {
		if !b.isEmpty() {
			return b.Until
		}
	}
	return shard.WallTime(w.archive.Started.UnixMilli())
}
