package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// segmentsAtOnce are downloaded together, for each group.
const segmentsAtOnce = 8

// replay is a shard's base, and the entries that take it to a restore's moment.
type replay struct {
	base
	group placement.GroupID
	at    shard.WallTime
	dry   bool // Its entries are only checked.

	last    shard.Point
	entries []extent
	pending []byte
	done    bool
}

// openReplays has those of a group that need more segments, by shard.
type openReplays map[shard.ID][]*replay

func (open openReplays) add(r *replay) { r.last, open[r.Shard] = r.Point, append(open[r.Shard], r) }

// gatherLogs reads the segments that some parts need, checks that each entry follows the one before, and sorts them by shard.
func (s *source) gatherLogs(ctx context.Context, parts []shard.ID, files *atomic.Int64) error {
	wanted := map[placement.GroupID]openReplays{}
	for _, part := range parts {
		r := &s.replays[part]
		if wanted[r.group] == nil {
			wanted[r.group] = openReplays{}
		}
		wanted[r.group].add(r)
	}
	groups, ctx := errgroup.WithContext(ctx)
	groups.SetLimit(runtime.GOMAXPROCS(0))
	for group, replays := range wanted {
		groups.Go(func() error { return s.gatherGroup(ctx, group, replays, files) })
	}
	return groups.Wait()
}

func (s *source) gatherGroup(ctx context.Context, group placement.GroupID, open openReplays, files *atomic.Int64) error {
	end := s.cut.Ends[group]
	number := end
	for _, r := range slices.Concat(slices.Collect(maps.Values(open))...) {
		number = min(number, r.Segment)
	}
	for len(open) > 0 {
		for _, segment := range s.archive.download(ctx, group, number, min(segmentsAtOnce, end-number+1)) {
			if len(open) == 0 { // Damage after the moment does not matter.
				break
			}
			if s.states[group].isVoid(number) {
				number++
				continue
			}
			if segment.err != nil {
				return segment.err
			}
			if err := s.sortOut(segment, open); err != nil {
				return fmt.Errorf("%s: %w", depot.Path(s.store, segmentName(group, number)), err)
			}
			number++
			files.Add(1)
		}
	}
	return nil
}

type downloaded struct {
	header
	entries []byte
	err     error
}

func (a *archive) download(ctx context.Context, group placement.GroupID, first, count segmentNumber) []downloaded {
	segments := make([]downloaded, count)
	var reads sync.WaitGroup
	for i := range count {
		reads.Go(func() {
			d := &segments[i]
			d.header, d.entries, d.err = a.readSegment(ctx, group, first+i, withEntries)
		})
	}
	reads.Wait()
	return segments
}

// sortOut gives a segment's entries to their shards, and removes from open those that need no more.
func (s *source) sortOut(segment downloaded, open openReplays) error {
	err := eachEntry(segment.entries, func(e datedEntry) (err error) {
		for _, r := range open[e.shard] {
			err = cmp.Or(err, s.take(r, e))
		}
		return err
	})
	for id, replays := range open {
		for _, r := range replays {
			err = cmp.Or(err, s.endSegment(r, segment.header))
		}
		if open[id] = slices.DeleteFunc(replays, func(r *replay) bool { return s.endsWith(r, segment.header) }); len(open[id]) == 0 {
			delete(open, id)
		}
	}
	return err
}

func (s *source) take(r *replay, e datedEntry) error {
	switch {
	case r.done || e.log != r.Log || e.Position <= r.Point.Position:
	case !e.Follows(r.last):
		return r.broken()
	case e.date > r.at:
		r.done = true
	default:
		if r.last = e.Point; !r.dry {
			r.pending = e.appendTo(r.pending)
		}
	}
	return nil
}

func (s *source) endsWith(r *replay, segment header) bool {
	return segment.Number == s.cut.Ends[r.group] || segment.Tails[r.Shard].Through >= r.at
}

// endSegment checks a replay against a segment's header, and spools its entries if they are many or the last.
func (s *source) endSegment(r *replay, segment header) error {
	if !r.agreesWith(segment.Tails[r.Shard]) {
		return r.broken()
	}
	if len(r.pending) == 0 || len(r.pending) < extentBytes && !s.endsWith(r, segment) {
		return nil
	}
	at, err := s.spool.add(packer().EncodeAll(r.pending, nil))
	r.entries, r.pending = append(r.entries, at), nil
	return err
}

// agreesWith reports that the replay has had every entry up to the end that a segment states. The chain
// of entries cannot show that, since a segment from another archive may have none for the shard.
func (r *replay) agreesWith(end tail) bool {
	switch {
	case r.done:
		return true
	case end.Log < r.Log:
		return end.Through < r.From
	case end.Log > r.Log:
		return r.Until != 0
	}
	return end.Last == r.last || r.last == r.Point && end.Last.Position < r.last.Position
}

func (r *replay) broken() error {
	return fmt.Errorf("the log of shard %d does not go on from position %d", r.Shard, r.last.Position)
}

// foldLog returns what a part's entries have changed since its base.
func (s *source) foldLog(part shard.ID) (*fold, error) {
	f := newFold()
	for _, at := range s.replays[part].entries {
		entries, err := s.spool.read(at)
		if err == nil {
			entries, err = unpacker().DecodeAll(entries, nil)
		}
		if err == nil {
			err = eachEntry(entries, func(e datedEntry) error { f.apply(e.Entry); return nil })
		}
		if err != nil {
			return nil, err
		}
	}
	return f, nil
}
