package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"github.com/cascade-kv/cascade/internal/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// markerPrefix starts the key that counts a restore's rows until it finishes. The
// rest is the manifest's checksum, so no row of the backup has that key, and a run
// can resume only into a cluster that this backup was being restored to.
const markerPrefix = shard.RestorePrefix

// Restore checks the backup in dir, and stores its rows. The cluster must be empty,
// or with resume hold an unfinished restore of the same backup. Before the first row,
// each shard gets new positions and stops taking other writes. A key that an application
// has written by then is newer than the backup, and is kept.
func (c *Cluster) Restore(ctx context.Context, dir string, resume bool) (Loaded, error) {
	m, err := Check(ctx, dir, c.progress)
	if err != nil {
		return Loaded{}, err
	}
	marker := []byte(markerPrefix + m.Checksum)
	before, err := c.beginRestore(ctx, marker, resume)
	if err != nil {
		return Loaded{}, err
	}
	var through atomic.Int64
	through.Store(int64(before))
	_, rows, _ := m.Total()
	defer report(c.progress, func() string { return fmt.Sprintf("stored %d of %d rows", through.Load(), rows) })()
	g, err := c.guard(ctx, m, before)
	if err != nil {
		return Loaded{}, unfinished(err)
	}
	source := func(emit emitter) error { return readParts(dir, m, before+1, emit) }
	done, err := c.loadWith(ctx, g, before, source, func(ctx context.Context, done Loaded) error {
		through.Store(int64(done.Through))
		return c.mark(ctx, marker, done.Through)
	})
	if err == nil {
		err = c.endRestore(context.WithoutCancel(ctx), g.locks, marker)
	}
	if err != nil {
		return done, unfinished(err)
	}
	return done, nil
}

// beginRestore returns how many of the backup's rows the cluster has already.
func (c *Cluster) beginRestore(ctx context.Context, marker []byte, resume bool) (Line, error) {
	get := wire.Request{Verb: wire.Get, Shard: shard.Of(marker, c.shards), Keys: [][]byte{marker}}
	found := c.router.Do(ctx, &get, route.Plan{})
	if found.Err != nil {
		return 0, found.Err
	}
	if row := found.Response.Rows[0]; row.Exists() {
		if !resume {
			return 0, unfinished(errors.New("the cluster holds a part of this backup"))
		}
		rows, err := strconv.ParseUint(string(row.Value), 10, 63)
		if err != nil {
			return 0, fmt.Errorf("the key %s has been changed: %w", marker, err)
		}
		return Line(rows), nil
	}
	if err := c.findRow(ctx, noRows{}); err != nil {
		return 0, err
	}
	return 0, c.mark(ctx, marker, 0)
}

// findRow returns a sinkError if the cluster has a row that sink refuses.
func (c *Cluster) findRow(ctx context.Context, sink noRows) error {
	return eachShard(ctx, c.shards, func(ctx context.Context, id shard.ID) error {
		_, err := c.readShard(ctx, id, sink)
		if occupied, ok := errors.AsType[sinkError](err); ok {
			return occupied
		}
		return err
	})
}

// guard locks the shards for the rows after before. If they then hold nothing, no
// application's key can be in the way of any row.
func (c *Cluster) guard(ctx context.Context, m *Manifest, before Line) (guards, error) {
	g := guards{locks: make([][]byte, c.shards)}
	for id := range g.locks {
		g.locks[id] = shard.RestoreLock(shard.ID(id), c.shards)
	}
	if _, rows, _ := m.Total(); before > 0 && int64(before) == rows {
		return g, nil // Only the end is left, and some shards may be in use already.
	}
	err := c.lockAll(ctx, m, g.locks)
	if err == nil {
		err = c.findRow(ctx, noRows{butOwn: true})
	}
	if _, g.keepExisting = errors.AsType[sinkError](err); g.keepExisting {
		return g, nil
	}
	return g, err
}

// endRestore opens the shards to other writes. The marker goes last, so that this can be resumed too.
func (c *Cluster) endRestore(ctx context.Context, locks [][]byte, marker []byte) error {
	err := eachShardBy(ctx, c.shards, batchesInFlight, func(ctx context.Context, id shard.ID) error {
		return c.write(ctx, shard.Op{Kind: shard.OpDelete, Key: locks[id]})
	})
	if err != nil {
		return err
	}
	return c.write(ctx, shard.Op{Kind: shard.OpDelete, Key: marker})
}

func (c *Cluster) mark(ctx context.Context, marker []byte, through Line) error {
	return c.write(ctx, shard.Op{Kind: shard.OpPut, Key: marker, Value: strconv.AppendInt(nil, int64(through), 10)})
}

// noRows is a rowSink that fails at the first row.
type noRows struct {
	butOwn bool // It passes over a restore's own keys.
}

func (noRows) begin() error { return nil }

func (n noRows) add(row shard.Row) error {
	if n.butOwn && bytes.HasPrefix(row.Key, []byte(shard.RestorePrefix)) {
		return nil
	}
	return fmt.Errorf("the cluster already has data, such as the key %.100q, and no unfinished restore of this backup; restore into a new cluster", row.Key)
}

// readParts emits a backup's rows from line first on, as if its files were one.
func readParts(dir string, m *Manifest, first Line, emit emitter) error {
	var before Line
	for _, p := range m.Shards {
		end := before + Line(p.Rows)
		if path := partPath(dir, p.Shard); end >= first {
			last, err := readPart(path, before, first, emit)
			if err == nil && last != end {
				err = fmt.Errorf("it has %d rows, not %d", last-before, p.Rows)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		before = end
	}
	return nil
}

func readPart(path string, before, first Line, emit emitter) (Line, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	text, err := zstd.NewReader(file)
	if err != nil {
		return 0, err
	}
	defer text.Close()
	return readLines(text, before, first, emit)
}
