package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// An export to a file goes by other names until it is whole.
const (
	partialSuffix  = ".partial"
	progressSuffix = ".progress"
)

// Export writes every row to w as JSON Lines. Each shard passes through a temporary
// file, since w cannot take back the rows of a donor that fails, and since a slow w
// must not keep a donor waiting.
func (c *Cluster) Export(ctx context.Context, w io.Writer) (_ *Manifest, err error) {
	var spool *depot.Spool
	defer func() { spool.Close() }()
	restart := func() (_ io.Writer, err error) {
		spool.Close()
		spool, err = depot.NewSpool()
		return spool, err
	}
	var t tally
	defer c.reportReading(&t, c.shards)()
	m, out := c.newExport(), newPlain()
	if _, err := w.Write(homesLine(m.Homes)); err != nil {
		return nil, err
	}
	for id := range shard.ID(len(m.Shards)) {
		if m.Shards[id], err = c.dumpShard(ctx, id, &dump{restart: restart, out: out, tally: &t}); err != nil {
			return nil, err
		}
		if _, err := io.Copy(w, spool.Contents()); err != nil {
			return nil, err
		}
	}
	return m, c.addNewHomes(ctx, w, m)
}

// newExport returns a manifest with the homes of the export's first line.
func (c *Cluster) newExport() *Manifest {
	m := c.newManifest()
	m.Homes = c.router.Layout().AllHomes()
	return m
}

// addNewHomes ends an export with the homes again, if any were added while its rows were read.
func (c *Cluster) addNewHomes(ctx context.Context, w io.Writer, m *Manifest) error {
	var last Manifest
	if err := c.noteHomes(ctx, &last); err != nil || m.Homes.Keeps(last.Homes) {
		return err
	}
	_, err := w.Write(homesLine(last.Homes))
	return err
}

// ExportFile is Export to a new file, which appears only when it is whole. With
// resume, it keeps the shards that an earlier run wrote.
func (c *Cluster) ExportFile(ctx context.Context, path string, resume bool) (*Manifest, error) {
	if _, err := os.Lstat(path); err == nil {
		return nil, fmt.Errorf("%s exists already; name a new file", path)
	}
	file, err := depot.OpenLocked(path+partialSuffix, os.O_RDWR|os.O_CREATE, depot.Alone)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	m, progress := c.newExport(), manifestFile{depot.Folder(filepath.Dir(path)), filepath.Base(path) + progressSuffix}
	if _, err := os.Lstat(path + progressSuffix); err == nil {
		if !resume {
			return nil, fmt.Errorf("an export to %s is unfinished; go on with --resume, or delete %s", path, progress)
		}
		if m, err = c.resumeManifest(ctx, progress); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(c.exportShards(ctx, file.File, m, progress), file.Sync(), progress.write(ctx, m)); err != nil {
		return nil, unfinished(err)
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return nil, err
	}
	return m, errors.Join(os.Remove(path+progressSuffix), durable.SyncDir(vfs.Default, filepath.Dir(path)))
}

// exportShards completes file. A checkpoint needs no sync of it, because the run
// that resumes checks what it keeps.
func (c *Cluster) exportShards(ctx context.Context, file *os.File, m *Manifest, progress manifestFile) (err error) {
	var t tally
	defer c.reportReading(&t, c.shards)()
	start, err := file.WriteAt(homesLine(m.Homes), 0)
	if err != nil {
		return err
	}
	out, end, checkpoint := newPlain(), int64(start), rate.Sometimes{Interval: checkpointEvery}
	for id := range shard.ID(len(m.Shards)) {
		if p := m.Shards[id]; p != nil && p.check(io.NewSectionReader(file, end, p.Bytes)) == nil {
			t.count(p)
		} else {
			clear(m.Shards[id:])
			if m.Shards[id], err = c.dumpShard(ctx, id, &dump{restart: overwriting(file, end), out: out, tally: &t}); err == nil {
				checkpoint.Do(func() { err = progress.write(ctx, m) })
			}
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		end += m.Shards[id].Bytes
	}
	return errors.Join(file.Truncate(end), c.addNewHomes(ctx, io.NewOffsetWriter(file, end), m))
}
