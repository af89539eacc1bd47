package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	manifestName = "manifest.json"
	// finishedName is a copy of the finished manifest, in a store where the first one could land late and replace that.
	finishedName = "manifest-finished.json"
)

func partName(id shard.ID) string { return fmt.Sprintf("shard-%05d.jsonl.zst", id) }

// Backup writes every shard into a store, which must be new or empty. With resume, it
// keeps the shards that unfinished runs left whole there.
func (c *Cluster) Backup(ctx context.Context, store depot.Store, resume bool) (*Manifest, error) {
	unlock, err := store.Lock(depot.Alone)
	if err != nil {
		return nil, err
	}
	defer unlock()
	m, err := c.BeginBackup(ctx, store, resume)
	if err != nil {
		return nil, err
	}
	r, err := c.startRun(ctx, store, m, everyGroup)
	if err == nil {
		err = r.saveShards(ctx, firstShards(c.shards))
	}
	if err == nil {
		err = r.finish(ctx)
	}
	switch {
	case errors.Is(err, errTakenOver):
		return nil, errTakenOver
	case err != nil:
		return nil, unfinished(err)
	}
	return m, nil
}

// BeginBackup returns the manifest of a new backup, or with resume that of an unfinished one.
func (c *Cluster) BeginBackup(ctx context.Context, store depot.Store, resume bool) (*Manifest, error) {
	names, err := depot.Contents(ctx, store)
	switch begun := slices.Contains(names, manifestName); {
	case err != nil:
		return nil, err
	case begun && resume:
		return c.unfinishedBackup(ctx, store)
	case begun:
		return nil, fmt.Errorf("%s already holds a backup; name a new folder, or finish that one with --resume", store)
	case slices.Contains(names, archiveName):
		return nil, fmt.Errorf("%s holds an archive; go on with it by --follow, or name a new folder", store)
	case len(names) > 0:
		return nil, fmt.Errorf("%s is not empty; name a new folder", store)
	}
	m := c.newManifest()
	if err = depot.Write(ctx, store, manifestName, m.encode(), func(d depot.Draft) error { return d.Commit(depot.Absent) }); !errors.Is(err, fs.ErrExist) {
		return m, err
	}
	if own, err := depot.Holds(ctx, store, manifestName, m.encode()); err != nil || own {
		return m, err
	}
	return nil, fmt.Errorf("another run has just begun a backup in %s; name a new folder", store)
}

// readManifest returns that of the backup in a store. It is written when the backup begins, and once more when it is finished.
func readManifest(ctx context.Context, store depot.Store) (*Manifest, error) {
	m, err := manifestFile{store, manifestName}.read(ctx)
	if err != nil || !m.Finished.IsZero() {
		return m, err
	}
	if finished, err := (manifestFile{store, finishedName}).read(ctx); !errors.Is(err, fs.ErrNotExist) {
		return finished, err
	}
	return m, nil
}

func (c *Cluster) unfinishedBackup(ctx context.Context, store depot.Store) (*Manifest, error) {
	m, err := readManifest(ctx, store)
	if err == nil {
		err = c.checkOwn(m, manifestFile{store, manifestName})
	}
	if err == nil && !m.Finished.IsZero() {
		return nil, fmt.Errorf("the backup in %s was finished at %s, and lacks the writes since; name a new folder", store, m.Finished.Format(time.RFC3339))
	}
	return m, err
}

// BackupGroup writes one group's shards into a backup that has begun, beside runs for other groups.
// It keeps those that an earlier run for the group left whole. Backup then finishes the whole.
func (c *Cluster) BackupGroup(ctx context.Context, store depot.Store, group placement.GroupID) (*Manifest, error) {
	groups := c.groups()
	if err := checkGroup(group, len(groups)); err != nil {
		return nil, err
	}
	m, err := c.unfinishedBackup(ctx, store)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no backup has begun in %s; run it once with --begin first", store)
	} else if err != nil {
		return nil, err
	}
	unlock, err := store.Lock(depot.SideBySide)
	if err != nil {
		return nil, err
	}
	defer unlock()
	r, err := c.startRun(ctx, store, m, shareOf(group))
	if err != nil {
		return nil, err
	}
	return m, r.saveShards(ctx, groups[group])
}
