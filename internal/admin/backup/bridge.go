package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/net/feed"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// This file takes a stream of changes through an archive, to where the nodes' logs go on.

// ownArchive returns this cluster's archive in a store.
func (c *Cluster) ownArchive(ctx context.Context, store depot.Store) (*archive, error) {
	a, err := readArchive(ctx, store)
	switch id := c.router.Layout().Cluster; {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf(`%s holds no archive; "cascade backup --follow" writes one`, store)
	case err == nil && a.Cluster != id:
		return nil, fmt.Errorf("the archive in %s is of cluster %s, and this is cluster %s; name a new folder", store, a.Cluster, id)
	}
	return a, err
}

// bridge gives all that the archive has after the cursor. It fails unless that has taken the shard with the gap further.
func (s *stream) bridge(ctx context.Context, gap *feed.GapError) error {
	groups, reading := errgroup.WithContext(ctx)
	groups.SetLimit(runtime.GOMAXPROCS(0))
	for group := range placement.GroupID(len(s.archive.Groups)) {
		groups.Go(func() error { return s.bridgeGroup(reading, group) })
	}
	if err := groups.Wait(); err != nil {
		return fmt.Errorf("%w, and the archive cannot be read: %w", gap, err)
	}
	if s.place(gap.Shard).Position == gap.After {
		return fmt.Errorf("%w, nor does the archive in %s have the next one", gap, s.Archive)
	}
	return nil
}

func (s *stream) bridgeGroup(ctx context.Context, group placement.GroupID) error {
	state, err := s.archive.newestState(ctx, group)
	if err != nil || state.Number == 0 {
		return err
	}
	first, err := s.firstNews(ctx, state)
	for ; err == nil && first <= state.Number; first += segmentsAtOnce {
		for i, segment := range s.archive.download(ctx, group, first, min(segmentsAtOnce, state.Number-first+1)) {
			if state.isVoid(first + segmentNumber(i)) {
				continue
			}
			if segment.err != nil {
				return segment.err
			}
			if err := s.giveSegment(segment.entries); err != nil {
				return err
			}
		}
	}
	return err
}

// firstNews returns the first of a group's segments that takes some shard past the cursor. That is after the newest if none does.
func (s *stream) firstNews(ctx context.Context, state header) (_ segmentNumber, failure error) {
	ids := s.archive.Groups[state.Group]
	oldest := max(1, state.Catalog.oldestSegment(ids))
	found := sort.Search(int(state.Number-oldest)+1, func(i int) bool {
		number := oldest + segmentNumber(i)
		for state.isVoid(number) {
			number++
		}
		h, _, err := s.archive.readSegment(ctx, state.Group, number, headerOnly)
		if depot.IsLost(err) { // It may just have been pruned. If it is needed, reading it fails later.
			return false
		}
		failure = cmp.Or(failure, err)
		return slices.ContainsFunc(ids, func(id shard.ID) bool {
			place := s.place(id)
			return place.Rows != feed.RowsDue && h.Tails[id].Last.Position > place.Position
		})
	})
	return oldest + segmentNumber(found), failure
}

// giveSegment passes over the entries that do not go on from the cursor. Where the archive has a gap, the nodes may have none.
func (s *stream) giveSegment(entries []byte) error {
	news, last := map[shard.ID][]shard.Entry{}, map[shard.ID]feed.Place{}
	err := eachEntry(entries, func(e datedEntry) error {
		place, known := last[e.shard]
		if !known {
			place = s.place(e.shard)
		}
		if place.Rows != feed.RowsDue && feed.GoesOn(place.Point, e.Entry) {
			news[e.shard], place.Point = append(news[e.shard], e.Entry), e.Point
		}
		last[e.shard] = place
		return nil
	})
	for id, page := range news {
		err = cmp.Or(err, s.giveEntries(id, page))
	}
	return err
}
