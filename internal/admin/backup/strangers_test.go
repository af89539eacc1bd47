package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Runs for a group share the locks, so one that was given up for dead can still write.
func TestALateRunForAGroupCutsNoCollectionShort(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	c, s, dir := connect(t, cluster, ""), newShop(t, cluster), t.TempDir()
	add := []any{"SADD", "crowd"}
	for member := range 3 * maxPieceMembers {
		add = append(add, member)
	}
	s.do(add...)
	_, err := c.Backup(t.Context(), depot.Folder(dir), false)
	must(t, err)
	s.do("DEL", "crowd")

	must(t, c.BeginRestore(t.Context(), folder(dir), false))
	late, err := c.newRestore(t.Context(), folder(dir))
	must(t, err)
	must(t, late.join(t.Context(), []shard.ID{0}))
	must(t, late.check(t.Context(), []shard.ID{0}, t.Output()))
	_, err = c.RestoreGroup(t.Context(), folder(dir), 0)
	must(t, err)
	firstLine := func(emit emitter) error {
		return late.read(t.Context(), 0, 1, func(it item, line Line) error {
			if line > 1 {
				return nil
			}
			return emit(it, line)
		})
	}
	_, err = late.load(t.Context(), late.locks, new(holdback), 0, firstLine, func(context.Context, Loaded) error { return nil })
	must(t, err)
	_, err = c.Restore(t.Context(), folder(dir), true)
	must(t, err)
	if added := s.do(add...); added != int64(0) {
		t.Errorf("the set lacked %v of its members", added)
	}
}

func TestASegmentOfAnotherArchiveIsRefused(t *testing.T) {
	t.Parallel()
	c, rows := connect(t, devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1}), ""), table{}
	first, second := t.TempDir(), t.TempDir()
	_, stop := follow(t, c, depot.Folder(first), FollowOptions{})
	writeRound(t, c, rows, 0)
	moment := quietMoment()
	must(t, stop())
	put(t, c, "later")
	for _, dir := range []string{first, second} { // A restart lists the bases again.
		_, stop = follow(t, c, depot.Folder(dir), FollowOptions{})
		must(t, stop())
	}

	awaitArchived(t, depot.Folder(first), moment).mustEqual(t, rows)
	s, err := Origin{depot.Folder(first), moment}.open(t.Context(), noCut)
	must(t, err)
	name := segmentName(0, s.replays[0].Segment)
	other, err := os.ReadFile(filepath.Join(second, name))
	must(t, errors.Join(err, os.WriteFile(filepath.Join(first, name), other, 0o600)))
	_, err = archived(t.Context(), Origin{depot.Folder(first), moment})
	wantError(t, err, "does not go on")
}
