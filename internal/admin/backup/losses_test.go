package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/admin/depot/depottest"
)

// archivedStep is the end of one segment.
type archivedStep struct {
	segment, base string
	at            time.Time
	rows          table
}

// archiveInSteps stores six segments with a write each, and a base before the first and the fourth.
func archiveInSteps(t *testing.T, c *Cluster, dir string) (steps []archivedStep) {
	a, err := c.Follow(t.Context(), depot.Folder(dir), FollowOptions{})
	must(t, err)
	defer a.unlock()
	w, rows := &tracker{groupWriter: a.groups[0]}, table{}
	for i := range 6 {
		if i%3 == 0 {
			must(t, w.takeBase(t.Context(), 1))
		}
		writeRound(t, c, rows, i)
		at := quietMoment()
		end, _ := w.tailOf(0)
		must(t, errors.Join(w.catchUp(t.Context(), end, 0), w.upload(t.Context(), w.seal(t.Context()))))
		steps = append(steps, archivedStep{segmentName(0, w.nextNumber()-1), w.lastBase(0).File, at, maps.Clone(rows)})
	}
	return steps
}

func TestAfterALossAnArchiveNamesJustTheMomentsThatItHolds(t *testing.T) {
	c, dir := oneShard(t), t.TempDir()
	steps := archiveInSteps(t, c, dir)
	for _, loss := range []struct {
		file    string
		damaged bool
		held    string // The steps that can still be restored.
	}{
		{file: steps[0].base, held: "345"}, {file: steps[1].segment, held: "0345"}, {file: steps[3].base, held: "012345"},
		{file: steps[3].base, damaged: true, held: "012345"}, {file: steps[3].segment, held: "012"}, {file: steps[4].segment, held: "0123"}, {file: steps[5].segment, damaged: true, held: "01234"},
	} {
		t.Run(loss.held, func(t *testing.T) {
			t.Parallel()
			copied := t.TempDir()
			must(t, errors.Join(os.CopyFS(copied, os.DirFS(dir)), os.Remove(filepath.Join(copied, loss.file))))
			if loss.damaged {
				must(t, os.WriteFile(filepath.Join(copied, loss.file), []byte("damaged"), 0o600))
			}
			restoreEach := func(refusal string) {
				for i, step := range steps {
					rows, err := archived(t.Context(), Origin{depot.Folder(copied), step.at})
					if !strings.Contains(loss.held, fmt.Sprint(i)) {
						wantError(t, err, refusal)
					} else if refusal != "" || loss.file != step.base { // Only an archiver passes over a lost base.
						must(t, err)
						rows.mustEqual(t, step.rows)
					}
				}
			}
			restoreEach("")
			a, stop := follow(t, c, depot.Folder(copied), FollowOptions{})
			awaitThat(t, "the archiver has found a gap, and closed it", func() bool { return a.Coverage().LastGap.Unix() > 0 && a.Unready() == "" })
			must(t, stop())
			_, err := Check(t.Context(), folder(copied), io.Discard)
			must(t, err)
			restoreEach("does not hold")
		})
	}
}

func TestAnArchiverEndsIfAFileIsLostThatItCannotReplace(t *testing.T) {
	c := oneShard(t)
	for name, words := range map[string]string{writerFolder(0): "has been deleted", archiveName: "put it back", depot.KeyName: "put it back"} {
		dir := t.TempDir()
		store, err := depot.Unlock(t.Context(), depot.Folder(dir), "a secret of over twenty characters", depot.ToWrite)
		must(t, err)
		a, err := c.Follow(t.Context(), store, FollowOptions{Ready: func() {}})
		must(t, errors.Join(err, os.RemoveAll(filepath.Join(dir, name))))
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		wantError(t, a.Run(ctx), words)
		must(t, ctx.Err())
		cancel()
	}
}

// forgetful is a store that fails to list the segments once.
type forgetful struct {
	depot.Store
	failed atomic.Bool
}

func (f *forgetful) List(ctx context.Context, dir string) ([]string, error) {
	if dir == logFolder(0) && !f.failed.Swap(true) {
		return nil, errors.New("the store is down")
	}
	return f.Store.List(ctx, dir)
}

func TestAnArchiverSoonRepeatsASearchForLossesThatHasFailed(t *testing.T) {
	store := &forgetful{Store: depot.Folder(t.TempDir())}
	if follow(t, oneShard(t), store, FollowOptions{}); !store.failed.Load() {
		t.Error("the archiver is ready, and has not listed its segments")
	}
}

func TestAnArchiverThatCannotReadTheArchiveTakesNothingOver(t *testing.T) {
	c, server := oneShard(t), depottest.Start(t, depottest.Obeys)
	first, err := c.Follow(t.Context(), server.Bucket(t, "p"), FollowOptions{})
	must(t, err)
	server.Handle(func(r depottest.Request) depottest.Answer {
		if r.Method == http.MethodGet && strings.Contains(r.Key, logFolder(0)) {
			return depottest.Refusal(http.StatusForbidden, "AccessDenied")
		}
		return server.Do(r)
	})
	_, err = c.Follow(t.Context(), server.Bucket(t, "p"), FollowOptions{})
	wantError(t, err, "AccessDenied")
	must(t, first.groups[0].claim.check(t.Context()))
}

func TestALostBaseLetsNoEarlierStretchPassForTheArchivesEnd(t *testing.T) {
	c, dir := oneShard(t), t.TempDir()
	a, err := c.Follow(t.Context(), depot.Folder(dir), FollowOptions{})
	must(t, err)
	defer a.unlock()
	w := &tracker{groupWriter: a.groups[0]}
	for log := range unbroken(2) {
		must(t, w.takeBase(t.Context(), log+1))
		put(t, c, fmt.Sprint(log))
		quietMoment()
		end, _ := w.tailOf(0)
		must(t, errors.Join(w.catchUp(t.Context(), end, 0), w.upload(t.Context(), w.seal(t.Context()))))
		if log == 1 {
			must(t, errors.Join(os.Remove(filepath.Join(dir, w.lastBase(0).File)), w.findLosses(t.Context())))
		}
		w.endLog(0)
	}
	must(t, w.upload(t.Context(), w.seal(t.Context())))
	if rows, err := archived(t.Context(), folder(dir)); !depot.IsLost(err) {
		t.Errorf("the restore gave %v and %v, want the lost file named", rows, err)
	}
}
