package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/admin/depot/depottest"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
)

func oneShard(t *testing.T) *Cluster {
	t.Parallel()
	return connect(t, devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1}), "")
}

func TestNoRowOfABadDownloadIsStored(t *testing.T) {
	c, server, rows := oneShard(t), depottest.Start(t, depottest.Obeys), table{}
	for i := range 8000 {
		rows[fmt.Sprint("{t}", i)] = cell{value: rand.Text()}
	}
	from := Origin{Store: server.Bucket(t, "p")}
	_, err := c.Import(t.Context(), rows.lines(), 1)
	must(t, err)
	_, err = c.Backup(t.Context(), from.Store, false)
	must(t, errors.Join(err, c.write(t.Context(), shard.Op{Kind: shard.OpDeleteTag, Key: []byte("t")})))
	var downloads atomic.Int32
	server.Handle(func(r depottest.Request) depottest.Answer {
		a := server.Do(r)
		if strings.HasSuffix(r.Key, ".zst") && downloads.Add(1) > 1 {
			copy(a.Body, packer().EncodeAll([]byte(`{"key":"stray","value":"v"}`+"\n"), nil))
		}
		return a
	})
	_, err = c.Restore(t.Context(), from, false)
	wantError(t, err, partName(0))
	server.Handle(server.Do)
	_, err = c.Restore(t.Context(), from, true)
	must(t, err)
	exported(t, c).mustEqual(t, rows)
}

func TestADownloadThatFailsIsNotCalledDamage(t *testing.T) {
	c, server := oneShard(t), depottest.Start(t, depottest.Obeys)
	store, err := depot.Unlock(t.Context(), server.Bucket(t, "p"), "a secret of over twenty characters", depot.ToWrite)
	must(t, err)
	put(t, c, "k")
	_, err = c.Backup(t.Context(), store, false)
	must(t, err)
	server.Handle(func(r depottest.Request) depottest.Answer {
		if r.Header.Get("Range") != "" {
			return depottest.Refusal(http.StatusForbidden, "AccessDenied")
		}
		a := server.Do(r)
		if strings.HasSuffix(r.Key, ".zst") {
			a.Unsent = 10
		}
		return a
	})
	_, err = Check(t.Context(), Origin{Store: store}, io.Discard)
	if wantError(t, err, "AccessDenied"); strings.Contains(err.Error(), "damaged") {
		t.Error(err)
	}
}

func TestAnArchiverWaitsForItsVolume(t *testing.T) {
	c, parent, rows := oneShard(t), t.TempDir(), table{}
	mount, away := filepath.Join(parent, "mount"), filepath.Join(parent, "away")
	a, stop := follow(t, c, depot.Folder(mount), FollowOptions{})
	must(t, os.Rename(mount, away))
	writeRound(t, c, rows, 0)
	awaitThat(t, "the archiver tells of its lag", func() bool { return a.Unready() != "" })
	must(t, errors.Join(os.RemoveAll(mount), os.Rename(away, mount), stop()))
	awaitArchived(t, depot.Folder(mount), time.Time{}).mustEqual(t, rows)
}

func TestAReplacedArchiverEndsThoughItsNextSegmentWasPruned(t *testing.T) {
	c, store := oneShard(t), depottest.Start(t, depottest.Obeys).Bucket(t, "p")
	paused, err := c.Follow(t.Context(), store, FollowOptions{})
	must(t, err)
	w := paused.groups[0]
	next := w.seal(t.Context())
	follow(t, c, store, FollowOptions{Retention: time.Second})
	awaitThat(t, "the segment is pruned", func() bool {
		names, err := store.List(t.Context(), logFolder(0))
		return err == nil && names[0] > filepath.Base(next.name)
	})
	if err := w.upload(t.Context(), next); !errors.Is(err, errTakenOver) {
		t.Errorf("its upload ended with %v", err)
	}
}

func TestAnArchiverEndsWithItsToken(t *testing.T) {
	c, server := oneShard(t), depottest.Start(t, depottest.Obeys)
	a, err := c.Follow(t.Context(), server.Bucket(t, "p"), FollowOptions{})
	must(t, err)
	server.Handle(func(depottest.Request) depottest.Answer {
		return depottest.Refusal(http.StatusBadRequest, "ExpiredToken")
	})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	wantError(t, a.Run(ctx), "ExpiredToken")
	must(t, ctx.Err())
}

func TestTheUploadsOfKilledRunsAreAborted(t *testing.T) {
	c, server := oneShard(t), depottest.Start(t, depottest.Obeys)
	for _, key := range []string{"single/" + partName(0), "archive/" + baseName(0, 1, 0), "single/of another/file"} {
		server.Do(depottest.Request{Request: httptest.NewRequest(http.MethodPost, "/?uploads", nil), Key: key})
	}
	_, err := c.Backup(t.Context(), server.Bucket(t, "single"), false)
	if must(t, err); server.Uploads() != 2 {
		t.Fatalf("the backup has left %d of 3 uploads, and one was its own", server.Uploads())
	}
	follow(t, c, server.Bucket(t, "archive"), FollowOptions{Retention: time.Second})
	awaitThat(t, "the archiver has aborted its own", func() bool { return server.Uploads() == 1 })
}

func TestACheckReadsTheFilesOfEveryMoment(t *testing.T) {
	c, dir := oneShard(t), t.TempDir()
	a, err := c.Follow(t.Context(), depot.Folder(dir), FollowOptions{})
	must(t, err)
	defer a.unlock()
	w := &tracker{groupWriter: a.groups[0]}
	for range 3 {
		must(t, w.takeBase(t.Context(), 1))
		put(t, c, "k")
		end, _ := w.tailOf(0)
		must(t, errors.Join(w.catchUp(t.Context(), end, 0), w.upload(t.Context(), w.seal(t.Context()))))
	}
	_, err = Check(t.Context(), folder(dir), io.Discard)
	must(t, err)
	for _, b := range w.next.Catalog[0] {
		for _, name := range []string{b.File, segmentName(0, b.Segment)} {
			for _, lose := range []func(string) error{os.Remove, func(path string) error { return os.WriteFile(path, []byte("damaged"), 0o600) }} {
				copied := t.TempDir()
				must(t, errors.Join(os.CopyFS(copied, os.DirFS(dir)), lose(filepath.Join(copied, name))))
				_, err := Check(t.Context(), folder(copied), io.Discard)
				if name != segmentName(0, w.nextNumber()-1) { // Without the last, the archive only ends sooner.
					wantError(t, err, name)
				}
			}
		}
	}
}

func TestAnArchiverMakesUpForALostFile(t *testing.T) {
	c, dir, rows := oneShard(t), t.TempDir(), table{}
	writeRound(t, c, rows, 0)
	a, _ := follow(t, c, depot.Folder(dir), FollowOptions{Retention: 5 * time.Minute})
	for _, file := range []func(base) string{func(b base) string { return b.File }, func(b base) string { return segmentName(0, b.Segment) }} {
		s, _, err := replayed(t.Context(), folder(dir))
		must(t, err)
		before := a.Coverage().LastGap
		must(t, os.Remove(filepath.Join(dir, file(s.replays[0].base))))
		awaitThat(t, "the archiver has found a gap, and closed it", func() bool { return a.Coverage().LastGap.After(before) && a.Unready() == "" })
		awaitArchived(t, depot.Folder(dir), time.Time{}).mustEqual(t, rows)
	}
}

// In a bucket with versioning, a delete that names no version only hides its file.
func TestPruningFreesABucketWithVersioning(t *testing.T) {
	c, server := oneShard(t), depottest.Start(t, depottest.Obeys)
	server.KeepVersions()
	store := server.Bucket(t, "p")
	var pruned atomic.Pointer[string]
	server.Handle(func(r depottest.Request) depottest.Answer {
		if r.Method == http.MethodDelete && strings.Contains(r.Key, baseFolder(0)) {
			defer pruned.CompareAndSwap(nil, &r.Key)
		}
		return server.Do(r)
	})
	_, stop := follow(t, c, store, FollowOptions{Retention: time.Second})
	awaitThat(t, "nothing is left of a pruned base", func() bool { return pruned.Load() != nil && server.Versions(*pruned.Load()) == 0 })
	must(t, stop())
}

// A bucket's version of a file is a hash of its bytes. If a run stored those of an earlier one, a late upload could still replace them.
func TestALaterRunNeverStoresTheBytesOfAnEarlierOne(t *testing.T) {
	c, store, sums := oneShard(t), depot.Folder(t.TempDir()), map[string]bool{}
	put(t, c, "k")
	must(t, depot.WriteFile(t.Context(), store, manifestName, c.newManifest().encode()))
	for range 3 {
		r, err := c.startRun(t.Context(), store, c.newManifest(), everyGroup)
		must(t, err)
		part, err := r.keepOrSave(t.Context(), 0, nil, new(tally))
		must(t, err)
		sums[part.SHA256] = true
	}
	if len(sums) != 3 {
		t.Errorf("three runs stored %d different files", len(sums))
	}
}

func TestAnArchiverWaitsOutARefusalOfItsKey(t *testing.T) {
	for _, code := range []string{"InvalidAccessKeyId", "ExpiredToken"} {
		t.Run(code, func(t *testing.T) {
			c, server, file := oneShard(t), depottest.Start(t, depottest.Obeys), filepath.Join(t.TempDir(), "credentials")
			writeKey := func(id string) {
				must(t, os.WriteFile(file, []byte("[default]\naws_access_key_id = "+id+"\naws_secret_access_key = secret\n"), 0o600))
			}
			writeKey("old")
			store, rows := server.BucketWithKeyIn(t, "p", file), table{}
			_, stop := follow(t, c, store, FollowOptions{})
			server.Handle(func(r depottest.Request) depottest.Answer {
				if strings.Contains(r.Header.Get("Authorization"), "Credential=new/") {
					return server.Do(r)
				}
				return depottest.Refusal(http.StatusForbidden, code)
			})
			writeRound(t, c, rows, 0)
			must(t, os.WriteFile(file, nil, 0o600))
			time.Sleep(segmentEvery + 3*time.Second) // Well past the bucket's patience.
			writeKey("new")
			must(t, stop())
			awaitArchived(t, store, time.Time{}).mustEqual(t, rows)
		})
	}
}

// The right to list uploads is optional. An upkeep that failed without it would list the whole log again and again.
func TestPruningSucceedsWithoutTheRightToListUploads(t *testing.T) {
	c, server := oneShard(t), depottest.Start(t, depottest.Obeys)
	a, err := c.Follow(t.Context(), server.Bucket(t, "p"), FollowOptions{})
	must(t, err)
	defer a.unlock()
	server.Handle(func(r depottest.Request) depottest.Answer {
		if r.URL.Query().Has("uploads") {
			return depottest.Refusal(http.StatusForbidden, "AccessDenied")
		}
		return server.Do(r)
	})
	must(t, a.groups[0].prune(t.Context(), 2))
}
