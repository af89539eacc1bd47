package backup

import (
	"context"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

// slowStore lets something happen between a file's last byte and its commit.
type slowStore struct {
	depot.Store
	meanwhile func()
}

type slowDraft struct {
	depot.Draft
	meanwhile func()
}

func (s slowStore) Begin(ctx context.Context, name string) (depot.Draft, error) {
	draft, err := s.Store.Begin(ctx, name)
	return slowDraft{draft, s.meanwhile}, err
}

func (d slowDraft) Commit(over depot.Version) error {
	d.meanwhile()
	return d.Draft.Commit(over)
}

func TestABaseDoesNotVouchForTheTimeThatItTook(t *testing.T) {
	t.Parallel()
	c := connect(t, devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1}), "")
	var missed time.Time
	a, err := c.Follow(t.Context(), slowStore{depot.Folder(t.TempDir()), func() {
		put(t, c, "missed")
		missed = quietMoment()
	}}, FollowOptions{})
	must(t, err)
	defer a.unlock()
	w := a.groups[0]
	must(t, (&tracker{groupWriter: w}).takeBase(t.Context(), 1))
	must(t, w.upload(t.Context(), w.seal(t.Context())))
	if least, lag := time.Since(missed), a.Coverage().Lag; lag < least {
		t.Errorf("it claims a lag of %v, and lacks a write from %v ago", lag, least)
	}
}
