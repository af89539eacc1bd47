package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

const manifestName = "manifest.json"

func partPath(dir string, id shard.ID) string {
	return filepath.Join(dir, fmt.Sprintf("shard-%05d.jsonl.zst", id))
}

// Backup writes every shard into dir, which must be new or empty. With resume, it
// keeps the shards that an unfinished run left whole there.
func (c *Cluster) Backup(ctx context.Context, dir string, resume bool) (*Manifest, error) {
	if err := durable.MakeDir(vfs.Default, filepath.Clean(dir)); err != nil {
		return nil, err
	}
	folder, err := openLocked(dir, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	m, err := c.beginBackup(folder, resume)
	if err != nil {
		return nil, err
	}
	var t tally
	defer c.reportReading(&t)()
	var mu sync.Mutex // Guards m.
	path, earlier, checkpoint := filepath.Join(dir, manifestName), slices.Clone(m.Shards), rate.Sometimes{Interval: checkpointEvery}
	err = eachShard(ctx, len(earlier), func(ctx context.Context, id shard.ID) error {
		if p := earlier[id]; p != nil && checkPart(dir, p) == nil {
			t.count(p)
			return nil
		}
		part, err := c.saveShard(ctx, dir, id, &t)
		mu.Lock()
		defer mu.Unlock()
		if m.Shards[id] = part; err == nil {
			checkpoint.Do(func() { err = m.write(path) })
		}
		return err
	})
	if err == nil {
		err = c.noteHomes(ctx, m)
	}
	if err == nil {
		m.Finished = now()
	}
	if err = errors.Join(err, m.write(path)); err != nil {
		return nil, unfinished(err)
	}
	return m, nil
}

func (c *Cluster) beginBackup(folder *os.File, resume bool) (*Manifest, error) {
	names, err := folder.Readdirnames(0)
	path, begun := filepath.Join(folder.Name(), manifestName), slices.Contains(names, manifestName)
	switch {
	case err != nil:
		return nil, err
	case begun && resume:
		m, err := c.resumeManifest(path)
		if err == nil && !m.Finished.IsZero() {
			return nil, fmt.Errorf("the backup in %s was finished at %s, and lacks the writes since; name a new folder",
				folder.Name(), m.Finished.Format(time.RFC3339))
		}
		return m, err
	case begun:
		return nil, fmt.Errorf("%s already holds a backup; name a new folder, or finish that one with --resume", folder.Name())
	case slices.ContainsFunc(names, func(name string) bool { return name != manifestName+durable.DraftSuffix && name != "lost+found" }):
		return nil, fmt.Errorf("%s is not empty; name a new folder", folder.Name())
	}
	m := c.newManifest()
	return m, m.write(path)
}

// saveShard writes a shard's file. Its name is synced with the manifest that lists it.
func (c *Cluster) saveShard(ctx context.Context, dir string, id shard.ID, t *tally) (*Part, error) {
	file, err := os.OpenFile(partPath(dir, id), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	part, err := c.dumpShard(ctx, id, &dump{file: file, out: newCompressor(), tally: t})
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return part, nil
}

func checkPart(dir string, p *Part) error {
	file, err := os.Open(partPath(dir, p.Shard))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := p.check(file); err != nil {
		return fmt.Errorf("%s is damaged: %w", file.Name(), err)
	}
	return nil
}

// Check returns the manifest of the backup in dir, if that is finished and every
// file has its checksum.
func Check(ctx context.Context, dir string, progress io.Writer) (*Manifest, error) {
	m, err := readManifest(filepath.Join(dir, manifestName))
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no backup: it has no %s", dir, manifestName)
	} else if err != nil {
		return nil, err
	}
	if done, _, _ := m.Total(); m.Finished.IsZero() || done < len(m.Shards) {
		return nil, fmt.Errorf(`the backup in %s is unfinished, with %d of %d shards; finish it with "cascade backup --resume"`, dir, done, len(m.Shards))
	}
	var checked atomic.Int64
	defer report(progress, func() string { return fmt.Sprintf("checked %d of %d files", checked.Load(), len(m.Shards)) })()
	return m, eachShard(ctx, len(m.Shards), func(_ context.Context, id shard.ID) error {
		defer checked.Add(1)
		return checkPart(dir, m.Shards[id])
	})
}
