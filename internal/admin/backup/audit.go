package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/placement"
)

// Check reads every file that a restore could use, and describes the backup if all are whole.
func Check(ctx context.Context, from Origin, progress io.Writer) (string, error) {
	s, err := from.open(ctx, noCut)
	if err != nil {
		return "", err
	}
	defer s.close()
	m := s.manifest
	progress = &lockedWriter{w: progress}
	switch err := s.check(ctx, firstShards(len(m.Shards)), progress); {
	case err != nil:
		return "", err
	case s.cut == nil:
		return fmt.Sprintf("the backup is whole: %s, begun at %s", m, m.Started.Format(time.RFC3339)), nil
	case s.cut.At != newest:
		return fmt.Sprintf("the archive is whole %s, with %d shards; leave out --at to check its other moments too", s.cut, len(m.Shards)), nil
	}
	if err := s.audit(ctx, progress); err != nil {
		return "", fmt.Errorf("the archive's end can be restored, but the check of its earlier moments failed: %w", err)
	}
	return fmt.Sprintf("the archive is whole %s, with %d shards; %s", s.cut, len(m.Shards), s.covers), nil
}

// audit reads the bases before each shard's last, and their logs. It narrows s.covers by what an archiver has pruned meanwhile.
func (s *source) audit(ctx context.Context, progress io.Writer) error {
	var files atomic.Int64
	defer report(progress, func() string { return fmt.Sprintf("checked %d files of earlier moments", files.Load()) })()
	groups, auditing := errgroup.WithContext(ctx)
	groups.SetLimit(runtime.GOMAXPROCS(0))
	for _, state := range s.states {
		groups.Go(func() error { return s.auditGroup(auditing, state, &files) })
	}
	if err := groups.Wait(); err != nil {
		return err
	}
	present, err := s.archive.sourceAt(ctx, &cut{At: newest, Ends: make([]segmentNumber, len(s.states))})
	if err == nil {
		s.covers.from = max(s.covers.from, present.covers.from)
	}
	return err
}

func (s *source) auditGroup(ctx context.Context, state header, files *atomic.Int64) error {
	var earlier []replay
	for _, bases := range state.Catalog {
		for i := 1; i < len(bases); i++ {
			r := replay{base: bases[i-1], group: state.Group, at: bases[i].From - 1, dry: true}
			if r.Until != 0 {
				r.at = min(r.at, r.Until)
			}
			earlier = append(earlier, r)
		}
	}
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(shardsAtOnce)
	for _, r := range earlier {
		reads.Go(func() error {
			defer files.Add(1)
			if _, err := checkPart(reading, s.store, &r.Part); r.Segment >= s.prunedBelow(reading, state.Group, err) {
				return err
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	for {
		open := openReplays{}
		for _, r := range earlier {
			open.add(&r)
		}
		err := s.gatherGroup(ctx, state.Group, open, files)
		oldest, count := s.prunedBelow(ctx, state.Group, err), len(earlier)
		if earlier = slices.DeleteFunc(earlier, func(r replay) bool { return r.Segment < oldest }); len(earlier) == count {
			return err
		}
	}
}

// prunedBelow returns, if err is about a missing file, the number below which the group no longer keeps its files.
func (s *source) prunedBelow(ctx context.Context, group placement.GroupID, err error) segmentNumber {
	if !errors.Is(err, fs.ErrNotExist) {
		return 0
	}
	state, err := s.archive.newestState(ctx, group)
	if err != nil {
		return 0
	}
	return state.Catalog.oldestSegment(s.archive.Groups[group])
}
