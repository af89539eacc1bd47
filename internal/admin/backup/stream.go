package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/net/feed"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// StreamOptions say where a stream of changes begins, and where it goes.
type StreamOptions struct {
	// From is an earlier stream's cursor. Without one, the stream begins with the present data if FromStart is set, and otherwise now.
	From      *feed.Cursor
	FromStart bool
	Archive   depot.Store // Has the changes that the nodes no longer do. It may be nil.
	Out       io.Writer   // Gets whole lines.
	// Save keeps a cursor. All lines up to that have been written, and no more are until it returns.
	Save func(*feed.Cursor) error
	// Ready is called once the stream has its place in every shard, and has given all the present data.
	Ready func()
}

// stream prints the changes of all shards.
type stream struct {
	*Cluster
	StreamOptions
	archive *archive

	mu      sync.Mutex // Keeps Out and cursor in step.
	cursor  *feed.Cursor
	saved   *feed.Cursor // As Save last had it.
	unsaved bool
	lacking int   // Shards whose rows have not all been given.
	failure error // Of Out, which may then have got half a line.
}

// Stream writes every change as a line of JSON, until ctx ends. It waits out any failure of the cluster.
func (c *Cluster) Stream(ctx context.Context, o StreamOptions) error {
	s := &stream{Cluster: c, StreamOptions: o}
	if err := s.begin(ctx); err != nil {
		return err
	}
	tasks, running := errgroup.WithContext(ctx)
	tasks.Go(func() error { return s.run(running) })
	tasks.Go(func() error {
		for clock.Sleep(running, checkpointEvery) == nil {
			if err := s.save(); err != nil {
				return err
			}
		}
		return nil
	})
	err := tasks.Wait()
	if ctx.Err() != nil {
		err = nil
	}
	return cmp.Or(err, s.save())
}

func (s *stream) begin(ctx context.Context) (err error) {
	if err := s.logs.CheckAccess(ctx); err != nil {
		return err
	}
	if s.Archive != nil {
		if s.archive, err = s.ownArchive(ctx, s.Archive); err != nil {
			return err
		}
	}
	switch {
	case s.From != nil:
		if err := s.logs.Check(s.From); err != nil {
			return fmt.Errorf("the checkpoint does not fit: %w", err)
		}
		s.cursor = s.From.Clone()
	case s.FromStart:
		s.cursor = s.logs.Start()
	default:
		if s.cursor, err = s.logs.Now(ctx); err != nil {
			return err
		}
	}
	if err := s.Save(s.cursor); err != nil {
		return err
	}
	s.saved = s.cursor.Clone()
	for _, place := range s.cursor.Shards {
		if place.Rows != feed.RowsDone {
			s.lacking++
		}
	}
	if s.lacking == 0 {
		s.Ready()
	}
	return nil
}

// run follows the nodes, and turns to the archive whenever some shard is further behind than their logs reach.
func (s *stream) run(ctx context.Context) error {
	for {
		err := s.logs.EachShard(ctx, s.followShard)
		gap, isGap := errors.AsType[*feed.GapError](err)
		if !isGap || !gap.Trimmed || s.archive == nil {
			return err
		}
		fmt.Fprintf(s.progress, "%v; reading %s\n", gap, s.Archive)
		if err := s.bridge(ctx, gap); err != nil {
			return err
		}
	}
}

func (s *stream) followShard(ctx context.Context, id shard.ID) error {
	if s.place(id).Rows != feed.RowsDone {
		if err := s.WithRows(ctx, id, func(rows *Rows) error { return s.giveRows(ctx, id, rows) }); err != nil {
			return err
		}
	}
	return s.logs.Follow(ctx, id, s.place(id).Point, func(entries []shard.Entry) error { return s.giveEntries(id, entries) })
}

// giveRows first gives the changes since the rows that an earlier run may have given in part. So the consumer
// hears of each key that has been deleted since, and need not drop what it has.
func (s *stream) giveRows(ctx context.Context, id shard.ID, rows *Rows) error {
	if earlier := s.place(id); earlier.Rows == feed.RowsBegun {
		err := s.logs.ReadTo(ctx, id, &earlier.Point, rows.Position, func(entries []shard.Entry) error { return s.giveEntries(id, entries) })
		if err != nil {
			return err
		}
	}
	begun := feed.Place{Point: rows.Point, Rows: feed.RowsBegun}
	if err := s.give(id, nil, begun); err != nil {
		return err
	}
	var text []byte
	read := s.now()
	err := rows.Each(func(p Piece) error {
		text = appendRow(text, id, rows.Position, read, p.item)
		if len(text) < ioBufferBytes {
			return nil
		}
		err := s.give(id, text, begun)
		text = text[:0]
		return cmp.Or(err, ctx.Err())
	})
	if err == nil {
		err = s.give(id, text, feed.Place{Point: rows.Point})
	}
	if err != nil || !s.finishRows() {
		return err
	}
	if err = s.save(); err == nil {
		s.Ready()
	}
	return err
}

// finishRows reports that the shard whose rows have just been given was the last.
func (s *stream) finishRows() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lacking--
	return s.lacking == 0
}

var spareLines = sync.Pool{New: func() any { return new([]byte) }}

func (s *stream) giveEntries(id shard.ID, entries []shard.Entry) error {
	text := spareLines.Get().(*[]byte)
	defer spareLines.Put(text)
	*text = (*text)[:0]
	for _, e := range entries {
		*text = appendEntry(*text, id, e)
	}
	return s.give(id, *text, feed.Place{Point: entries[len(entries)-1].Point, Rows: s.place(id).Rows})
}

// give writes the lines that take a shard to a place.
func (s *stream) give(id shard.ID, text []byte, to feed.Place) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	// The next run takes RowsDue to mean that the consumer has nothing of the shard, and so needs no deletes.
	if len(text) > 0 && s.saved.Shards[id].Rows == feed.RowsDue {
		s.saveLocked()
	}
	if len(text) > 0 && s.failure == nil {
		_, s.failure = s.Out.Write(text)
	}
	if s.failure == nil {
		s.cursor.Shards[id], s.unsaved = to, true
	}
	return s.failure
}

func (s *stream) place(id shard.ID) feed.Place {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cursor.Shards[id]
}

func (s *stream) save() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.saveLocked()
	return s.failure
}

func (s *stream) saveLocked() {
	if s.unsaved && s.failure == nil {
		s.failure, s.unsaved = s.Save(s.cursor), false
		copy(s.saved.Shards, s.cursor.Shards)
	}
}
