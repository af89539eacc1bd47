package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// runsFolder has the claims of a backup's runs. Each holds a manifest of the shards that its run knows to be stored.
	runsFolder = "runs"
	// Earlier releases kept such manifests at the top, for the runs of single groups.
	groupManifestPrefix = "manifest-group-"
	// commitTries outlast the writes that earlier runs and attempts have left on their way.
	commitTries = 8
)

// backupRun is one run's work on a backup. No write of it, however late it lands, changes a file that a later run has listed.
type backupRun struct {
	*Cluster
	store depot.Store
	claim *claim
	// fenced says that the store stops a late write. If it does not, only the backup's first run may use the plain names.
	fenced bool

	mu       sync.Mutex
	manifest *Manifest
}

// startRun takes over from the earlier runs for a share of a backup, and adds what they have stored to its manifest.
func (c *Cluster) startRun(ctx context.Context, store depot.Store, m *Manifest, s share) (_ *backupRun, err error) {
	r := &backupRun{Cluster: c, store: store, manifest: m}
	if r.fenced, err = store.Fences(ctx); err != nil {
		return nil, err
	}
	if r.claim, err = takeClaim(ctx, store, runsFolder, s, c.newManifest().encode()); err != nil {
		return nil, err
	}
	records, err := store.List(ctx, "")
	records = slices.DeleteFunc(records, func(name string) bool { return !isGroupManifest(name) })
	for _, name := range r.claim.earlier {
		records = append(records, runsFolder+"/"+name)
	}
	for _, name := range records {
		earlier, err := c.resumeManifest(ctx, manifestFile{store, name})
		if depot.IsLost(err) {
			continue // Its shards are read again.
		} else if err != nil {
			return nil, err
		}
		for id, part := range earlier.Shards {
			if part != nil {
				m.Shards[id] = part
			}
		}
	}
	return r, err
}

func isGroupManifest(name string) bool { return strings.HasPrefix(name, groupManifestPrefix) }

// stillLeads looks at the manifest second, since the claims are deleted only once that is finished.
func (r *backupRun) stillLeads(ctx context.Context) error {
	lost := r.claim.check(ctx)
	switch m, err := readManifest(ctx, r.store); {
	case err != nil:
		return err
	case !m.Finished.IsZero():
		return errTakenOver
	}
	return lost
}

// commitUnder replaces only the version of a file that it saw while the run still led. A later run has seen
// that version too, or a newer one. So if it writes the file, this write comes before its own or fails.
func commitUnder(ctx context.Context, stillLeads func(context.Context) error, store depot.Store, name string, draft depot.Draft) error {
	for try := 1; ; try++ {
		over, err := store.Version(ctx, name)
		if err == nil {
			err = stillLeads(ctx)
		}
		if err == nil {
			err = draft.Commit(over)
		}
		if !errors.Is(err, fs.ErrExist) || try == commitTries {
			return err
		}
	}
}

// record stores the manifest under a name, also in a run that has just been interrupted.
func (r *backupRun) record(ctx context.Context, name string) error {
	ctx, cancel := withGrace(ctx)
	defer cancel()
	return depot.Write(ctx, r.store, name, r.manifest.encode(), func(d depot.Draft) error { return commitUnder(ctx, r.stillLeads, r.store, name, d) })
}

// saveShards writes those of some shards that the manifest lacks, or whose files are lost. It drops all other shards from it.
func (r *backupRun) saveShards(ctx context.Context, ids []shard.ID) error {
	var t tally
	defer r.reportReading(&t, len(ids))()
	earlier, checkpoint := slices.Clone(r.manifest.Shards), rate.Sometimes{Interval: checkpointEvery}
	clear(r.manifest.Shards)
	err := r.sideBySide(ctx, ids, func(ctx context.Context, id shard.ID) error {
		part, err := r.keepOrSave(ctx, id, earlier[id], &t)
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.manifest.Shards[id] = part; err == nil {
			checkpoint.Do(func() { err = r.record(ctx, r.claim.path()) })
		}
		return err
	})
	if recorded := r.record(ctx, r.claim.path()); err == nil || errors.Is(recorded, errTakenOver) {
		return recorded
	}
	return err
}

func (r *backupRun) keepOrSave(ctx context.Context, id shard.ID, earlier *Part, t *tally) (*Part, error) {
	if earlier != nil {
		if _, err := checkPart(ctx, r.store, earlier); err == nil {
			t.count(earlier)
			return earlier, nil
		} else if !depot.IsLost(err) {
			return nil, err
		}
	}
	var file string
	if !r.fenced && len(r.claim.earlier) > 0 {
		run, _, _ := strings.Cut(r.claim.name, ".")
		file = fmt.Sprintf("shard-%05d-%s.jsonl.zst", id, run)
	}
	return r.saveShard(ctx, r.stillLeads, r.store, Part{Shard: id, File: file}, r.preface(), t)
}

// preface returns a frame with the run's name, which zstd passes over. A bucket's version of a
// file is a hash, so a late upload could replace one that had the bytes of an earlier run's.
func (r *backupRun) preface() []byte {
	if len(r.claim.earlier) == 0 {
		return nil
	}
	frame, _ := (&zstd.Header{Skippable: true, SkippableSize: uint32(len(r.claim.name))}).AppendTo(nil) // That never fails.
	return append(frame, r.claim.name...)
}

// finish comes after the run has recorded every shard, so a later run that it races keeps the same files.
func (r *backupRun) finish(ctx context.Context) error {
	if err := r.noteHomes(ctx, r.manifest); err != nil {
		return err
	}
	r.manifest.Finished = now()
	if err := r.record(ctx, manifestName); err != nil {
		if m, _ := readManifest(ctx, r.store); m == nil || m.Checksum != r.manifest.Checksum { // Or only the answer was lost.
			return err
		}
	}
	if !r.fenced {
		if err := depot.WriteFile(ctx, r.store, finishedName, r.manifest.encode()); err != nil && !errors.Is(err, fs.ErrExist) {
			fmt.Fprintf(r.progress, "the backup is finished, but its manifest has no second copy: %v\n", err)
		}
	}
	r.tidy(ctx)
	return nil
}

// tidy ignores failures, since the backup is whole, and its storage may allow no deletes.
func (r *backupRun) tidy(ctx context.Context) {
	all := func(string) bool { return true }
	_ = r.store.DropDrafts(ctx, "", all)
	_ = depot.RemoveAll(ctx, r.store, "", isGroupManifest)
	if r.fenced { // Otherwise a late run would take itself for the first.
		_ = depot.RemoveAll(ctx, r.store, runsFolder, all)
		_ = r.store.Remove(ctx, runsFolder)
	}
}
