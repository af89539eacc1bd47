package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/feed"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// streamed is a consumer's copy of some strings, with its checkpoint.
type streamed struct {
	t      *testing.T
	rows   table
	saved  *feed.Cursor
	crash  bool // After its next lines.
	onLast func()
}

func (s *streamed) Write(text []byte) (int, error) {
	for text := range bytes.Lines(text) {
		var line struct{ Op, Key, Value string }
		must(s.t, json.Unmarshal(text, &line))
		if s.rows[line.Key] = (cell{value: line.Value}); line.Op == "del" {
			delete(s.rows, line.Key)
		}
		if line.Key == "last" {
			s.onLast()
		}
	}
	if s.crash {
		return 0, os.ErrClosed
	}
	return len(text), nil
}

// run streams until the key "last" has come.
func (s *streamed) run(c *Cluster, archive depot.Store) error {
	ctx, stop := context.WithTimeout(s.t.Context(), patience)
	defer stop()
	s.onLast = stop
	save := func(c *feed.Cursor) error { s.saved = c.Clone(); return nil }
	return c.Stream(ctx, StreamOptions{From: s.saved, FromStart: true, Archive: archive, Out: s, Save: save, Ready: func() {}})
}

func TestAStreamOutlastsACrashAmongItsRowsAndATrimmedLog(t *testing.T) {
	t.Parallel()
	c := connect(t, devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, KeepLog: time.Second}), "")
	store, ctx := depot.Folder(t.TempDir()), t.Context()
	a, _ := follow(t, c, store, FollowOptions{})
	put(t, c, "kept")
	last := put(t, c, "deleted")
	s := &streamed{t: t, rows: table{}, crash: true}
	if err := s.run(c, nil); !errors.Is(err, os.ErrClosed) || len(s.rows) != 2 {
		t.Fatalf("the first run gave %v, and ended with %v", s.rows, err)
	}
	s.crash = false
	must(t, c.write(ctx, shard.Op{Kind: shard.OpDelete, Key: []byte("deleted")}))

	filler := bytes.Repeat([]byte("x"), shard.MaxValueBytes)
	for n := 0; ; n++ {
		must(t, c.write(ctx, shard.Op{Kind: shard.OpPut, Key: []byte("filler"), Value: filler}))
		at := put(t, c, fmt.Sprint("key", n))
		result := c.router.Do(ctx, &wire.Request{Verb: wire.Follow, After: last, MaxAge: shard.MaxAge}, route.Plan{})
		if result.Err != nil && result.Err.Code == wire.Trimmed {
			break
		}
		if n%16 == 15 { // No node keeps its log for the archiver.
			awaitThat(t, "the archiver keeps up", func() bool {
				end, _ := a.groups[0].tailOf(0)
				return end.Last.Position >= at
			})
		}
	}
	awaitArchived(t, store, quietMoment())
	put(t, c, "last")
	if err := s.run(c, nil); !errors.Is(err, route.Word(wire.Trimmed)) {
		t.Fatalf("without the archive, the stream ended with %v", err)
	}
	wantError(t, s.run(c, depot.Folder(t.TempDir())), "holds no archive")
	must(t, s.run(c, store))
	s.rows.mustEqual(t, exported(t, c))

	s.saved.Shards[0].Hash++
	put(t, c, "further")
	wantError(t, s.run(c, store), "another history")
	s.saved.Shards[0].Position += 5
	wantError(t, s.run(c, store), "gone back")
	s.saved.Cluster = "other"
	wantError(t, s.run(c, store), `it is of cluster "other"`)
}

// lineWatcher is a stream's output.
type lineWatcher func()

func (seen lineWatcher) Write(text []byte) (int, error) {
	seen()
	return len(text), nil
}

func TestAShardThatWasEmptyIsSavedBeforeItsFirstChange(t *testing.T) {
	c := oneShard(t)
	var saved feed.Rows
	s := &stream{Cluster: c, StreamOptions: StreamOptions{FromStart: true, Ready: func() {}}}
	s.Save = func(c *feed.Cursor) error { saved = c.Shards[0].Rows; return nil }
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	lines := 0
	s.Out = lineWatcher(func() {
		if lines++; saved == feed.RowsDue {
			t.Error("a line was given, and the checkpoint says that none was")
		}
		stop()
	})
	must(t, s.begin(ctx))
	s.lacking++ // Another shard is still being read.
	must(t, c.WithRows(ctx, 0, func(rows *Rows) error { return s.giveRows(ctx, 0, rows) }))
	put(t, c, "first")
	if err := s.followShard(ctx, 0); !errors.Is(err, context.Canceled) || lines != 1 {
		t.Errorf("it ended with %v after %d lines", err, lines)
	}
}
