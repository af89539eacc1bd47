package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Origin names what to restore: a backup, or an archive at a moment.
type Origin struct {
	Store depot.Store
	At    time.Time // Zero means all that the store has.
}

// source is an Origin that has been opened. Its parts are the shards of the cluster that it came from.
type source struct {
	store    depot.Store
	manifest *Manifest
	checked  []blockSums // By part. Nil until it has been checked.

	// Only an archive has these.
	archive   *archive
	cut       *cut
	states    []header // By group.
	replays   []replay // By part.
	spool     spool    // Holds the entries that they replay.
	covers    coverage
	uncovered []shard.ID // The parts that do not reach the moment.
}

// open reads only what lists the files. earlier returns the cut of a restore that has yet to finish, if there is one.
func (o Origin) open(ctx context.Context, earlier func(context.Context) (*cut, error)) (*source, error) {
	m, err := readManifest(ctx, o.Store)
	if errors.Is(err, fs.ErrNotExist) {
		return o.openArchive(ctx, earlier)
	} else if err != nil {
		return nil, err
	}
	if done, _, _ := m.Total(); m.Finished.IsZero() || done < len(m.Shards) {
		return nil, fmt.Errorf(`the backup in %s is unfinished; finish it with "cascade backup --resume"`, o.Store)
	}
	if !o.At.IsZero() {
		return nil, fmt.Errorf("%s holds a single backup, begun at %s; --at needs one that was written with --follow", o.Store, m.Started.Format(time.RFC3339))
	}
	return &source{store: o.Store, manifest: m, checked: make([]blockSums, len(m.Shards))}, nil
}

func noCut(context.Context) (*cut, error) { return nil, nil }

func (s *source) close() { s.spool.close() }

// check reads all that some parts need, unless it has done so before. Only then can they be read.
func (s *source) check(ctx context.Context, parts []shard.ID, progress io.Writer) error {
	parts = slices.DeleteFunc(slices.Clone(parts), func(part shard.ID) bool { return s.checked[part] != nil })
	var files atomic.Int64
	defer report(progress, func() string { return fmt.Sprintf("checked %d files of %d shards", files.Load(), len(parts)) })()
	if s.cut != nil {
		if err := s.requireCovered(parts); err != nil {
			return err
		}
		if err := s.gatherLogs(ctx, parts, &files); err != nil {
			return err
		}
	}
	return each(ctx, parts, jobsFor(len(parts)), func(ctx context.Context, part shard.ID) (err error) {
		defer files.Add(1)
		s.checked[part], err = checkPart(ctx, s.store, s.manifest.Shards[part])
		return err
	})
}

// read emits a part's items from line first on. They come in the same order in every run.
func (s *source) read(ctx context.Context, part shard.ID, first Line, emit emitter) error {
	if s.cut == nil {
		return s.readFile(ctx, part, first, emit)
	}
	changes, err := s.foldLog(part)
	if err != nil {
		return err
	}
	var at Line
	number := func(it item) error {
		if at++; at < first {
			return nil
		}
		return emit(it, at)
	}
	if err := s.readFile(ctx, part, 1, func(it item, _ Line) error { return changes.filter(it, number) }); err != nil {
		return err
	}
	return changes.emit(number)
}

// readFile checks each block again, since it may have changed, or come by another download.
func (s *source) readFile(ctx context.Context, part shard.ID, first Line, emit emitter) error {
	p := s.manifest.Shards[part]
	file := &checkedFile{ctx: ctx, store: s.store, part: p, sums: s.checked[part]}
	defer file.close()
	text, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer text.Close()
	last, err := readLines(text, first, emit)
	if err == nil && int64(last) != p.Rows {
		err = fmt.Errorf("it has %d rows, not %d", last, p.Rows)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", depot.Path(s.store, p.file()), err)
	}
	return nil
}
