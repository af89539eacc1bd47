package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	manifestName = "manifest.json"
	// A run for one group keeps a manifest of its own, until a last run has gathered them.
	groupManifestPrefix = "manifest-group-"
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
	rest, leftovers, err := c.gatherGroups(ctx, store, m)
	if err != nil {
		return nil, err
	}
	file := manifestFile{store, manifestName}
	if err = c.saveShards(ctx, file, m, rest); err == nil {
		err = c.noteHomes(ctx, m)
	}
	if err := endRun(ctx, file, m, err); err != nil {
		return nil, unfinished(err)
	}
	for _, name := range leftovers {
		_ = store.Remove(ctx, name) // The backup is whole, and its storage may allow no deletes.
	}
	return m, nil
}

// endRun records how far a run has come, which has ended with err.
func endRun(ctx context.Context, file manifestFile, m *Manifest, err error) error {
	if m.Finished = (time.Time{}); err == nil {
		m.Finished = now()
	}
	return errors.Join(err, file.write(ctx, m))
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
	return m, manifestFile{store, manifestName}.write(ctx, m)
}

func (c *Cluster) unfinishedBackup(ctx context.Context, store depot.Store) (*Manifest, error) {
	m, err := c.resumeManifest(ctx, manifestFile{store, manifestName})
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
	if _, err := c.unfinishedBackup(ctx, store); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no backup has begun in %s; run it once with --begin first", store)
	} else if err != nil {
		return nil, err
	}
	unlock, err := store.Lock(depot.SideBySide)
	if err != nil {
		return nil, err
	}
	defer unlock()
	file := manifestFile{store, fmt.Sprintf("%s%03d.json", groupManifestPrefix, group)}
	m, err := c.resumeManifest(ctx, file)
	if errors.Is(err, fs.ErrNotExist) {
		m = c.newManifest()
	} else if err != nil {
		return nil, err
	}
	m.Finished = time.Time{}
	return m, endRun(ctx, file, m, c.saveShards(ctx, file, m, groups[group]))
}

// gatherGroups adds what the runs for single groups have written to m. It returns the shards that
// no finished run has seen to, and the files that a finished backup does not need.
func (c *Cluster) gatherGroups(ctx context.Context, store depot.Store, m *Manifest) (rest []shard.ID, leftovers []string, _ error) {
	names, err := store.List(ctx, "")
	finished := make([]bool, c.shards)
	for _, name := range names {
		if depot.IsDraft(name) {
			leftovers = append(leftovers, name)
		} else if strings.HasPrefix(name, groupManifestPrefix) {
			group, err := c.resumeManifest(ctx, manifestFile{store, name})
			if err != nil {
				return nil, nil, err
			}
			for id, part := range group.Shards {
				if part != nil {
					// Runs that both wrote a shard, as it moved or was read again, leave it open whose file stayed.
					finished[id] = !group.Finished.IsZero() && m.Shards[id] == nil
					m.Shards[id] = part
				}
			}
			leftovers = append(leftovers, name)
		}
	}
	absent := func(id shard.ID) bool { _, found := slices.BinarySearch(names, partName(id)); return !found }
	return slices.DeleteFunc(firstShards(c.shards), func(id shard.ID) bool { return finished[id] && !absent(id) }), leftovers, err
}

// saveShards writes those of some shards that m lacks, or whose files are damaged.
func (c *Cluster) saveShards(ctx context.Context, file manifestFile, m *Manifest, ids []shard.ID) error {
	var t tally
	defer c.reportReading(&t, len(ids))()
	var mu sync.Mutex // Guards m.
	earlier, checkpoint := slices.Clone(m.Shards), rate.Sometimes{Interval: checkpointEvery}
	return c.sideBySide(ctx, ids, func(ctx context.Context, id shard.ID) error {
		if p := earlier[id]; p != nil && checkPart(ctx, file.store, partName(id), p) == nil {
			t.count(p)
			return nil
		}
		part, err := c.saveShard(ctx, file.store, partName(id), id, &t)
		mu.Lock()
		defer mu.Unlock()
		if m.Shards[id] = part; err == nil {
			checkpoint.Do(func() { err = file.write(ctx, m) })
		}
		return err
	})
}

func checkPart(ctx context.Context, store depot.Store, name string, p *Part) error {
	file, err := store.Open(ctx, name)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := p.check(file); err != nil {
		return fmt.Errorf("%s is damaged: %w", depot.Path(store, name), err)
	}
	return nil
}
