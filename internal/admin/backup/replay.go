package backup

import (
	"context"
	"fmt"
	"runtime"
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

	last    shard.Point
	entries []extent
	pending []byte
	done    bool
}

// gatherLogs reads the segments that some parts need, checks that each entry follows the one before, and sorts them by shard.
func (s *source) gatherLogs(ctx context.Context, parts []shard.ID, files *atomic.Int64) error {
	wanted := map[placement.GroupID]map[shard.ID]*replay{}
	for _, part := range parts {
		r := &s.replays[part]
		if r.last = r.Point; wanted[r.group] == nil {
			wanted[r.group] = map[shard.ID]*replay{}
		}
		wanted[r.group][part] = r
	}
	groups, ctx := errgroup.WithContext(ctx)
	groups.SetLimit(runtime.GOMAXPROCS(0))
	for group, replays := range wanted {
		groups.Go(func() error { return s.gatherGroup(ctx, group, replays, files) })
	}
	return groups.Wait()
}

func (s *source) gatherGroup(ctx context.Context, group placement.GroupID, open map[shard.ID]*replay, files *atomic.Int64) error {
	end := s.cut.Ends[group]
	number := end
	for _, r := range open {
		number = min(number, r.Segment)
	}
	for len(open) > 0 {
		for _, segment := range s.download(ctx, group, number, min(segmentsAtOnce, end-number+1)) {
			if len(open) == 0 { // Damage after the moment does not matter.
				break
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

func (s *source) download(ctx context.Context, group placement.GroupID, first, count segmentNumber) []downloaded {
	segments := make([]downloaded, count)
	var reads sync.WaitGroup
	for i := range count {
		reads.Go(func() {
			d := &segments[i]
			d.header, d.entries, d.err = s.archive.readSegment(ctx, group, first+i, withEntries)
		})
	}
	reads.Wait()
	return segments
}

// sortOut gives a segment's entries to their shards, and removes from open those that need no more.
func (s *source) sortOut(segment downloaded, open map[shard.ID]*replay) error {
	err := eachEntry(segment.entries, func(e datedEntry) error {
		r := open[e.shard]
		switch {
		case r == nil || r.done || e.log != r.Log || e.Position <= r.Point.Position:
		case !e.Follows(r.last):
			return r.broken()
		case e.date > s.cut.At:
			r.done = true
		default:
			r.last, r.pending = e.Point, e.appendTo(r.pending)
			for effect := range e.Effects() {
				s.manifest.Shards[e.shard].Collections = s.manifest.Shards[e.shard].Collections || effect.Type.IsCollection()
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for id, r := range open {
		if !r.agreesWith(segment.Tails[id]) {
			return r.broken()
		}
		if segment.Number == s.cut.Ends[r.group] || segment.Tails[id].Through >= s.cut.At {
			delete(open, id)
		} else if len(r.pending) < extentBytes {
			continue
		}
		at, err := s.spool.add(packer().EncodeAll(r.pending, nil))
		if err != nil {
			return err
		}
		r.entries, r.pending = append(r.entries, at), nil
	}
	return nil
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
