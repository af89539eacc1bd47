//go:build faults

package strain

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/fair"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/wal"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// A parent that queued for its child would need more than twice its memory.
func TestChildThatNeverReads(t *testing.T) {
	const memory = 96 << 20
	for name, stop := range map[string]func(*rig, *devcluster.Node){
		"paused":  func(_ *rig, n *devcluster.Node) { n.Pause() },
		"pinging": func(r *rig, n *devcluster.Node) { r.inject(n, fault.Rules{UnreadLive: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			fair.Run(t, func(t *testing.T) {
				r := start(t, devcluster.Options{Nodes: 6, Shards: 4, Memory: memory})
				child, sibling := r.Nodes[5], r.Nodes[4]
				parent := r.parentOf(child)
				if r.parentOf(sibling) != parent {
					t.Fatal("the two are not siblings")
				}
				data := rows{prefix: "d", count: 2000, bytes: 1000}
				write := func(rounds int) uint64 {
					peak := r.watchMemory(parent)
					for range rounds {
						r.store(data)
						time.Sleep(poll)
					}
					return peak()
				}
				before := write(30)
				stop(r, child)
				during := write(110)
				t.Logf("the parent had %d MB, and %d MB while its child missed 220 MB", before/megabyte, during/megabyte)
				if during > memory*5/4 {
					t.Error("the parent's memory grew")
				}
				r.awaitFresh(sibling)
				r.check(data, sibling)
				if c := r.status(sibling).Counts; c.Reattaches+c.Snapshots > 0 {
					fair.Timed(t).Errorf("the sibling moved %d times, and installed %d snapshots", c.Reattaches, c.Snapshots)
				}
				child.Resume()
				r.inject(child, fault.Rules{})
				t.Logf("the child was fresh %v after it read again", r.awaitFresh(child))
				r.check(data, child)
				r.wantNoFailover()
			})
		})
	}
}

func TestTreeIsRepairedWithoutTheControlStore(t *testing.T) {
	fair.Run(t, func(t *testing.T) {
		r := start(t, devcluster.Options{Nodes: 7, Shards: 4, Fanout: 1})
		last := r.Nodes[6]
		load := r.startLoad(r.Nodes[5].ID, r.Nodes[4].ID)
		r.Controls[0].Kill()
		for _, fail := range []func(*devcluster.Process){(*devcluster.Process).Kill, (*devcluster.Process).Pause} {
			parent := r.parentOf(last)
			fail(parent.Process)
			defer parent.Kill()
			taken := r.await("another parent", func() bool { p := r.parentOf(last); return p != nil && p != parent })
			t.Logf("%s left %s after %v", last.Name, parent.Name, taken)
			written, err := r.client.NewSession().Put(t.Context(), "k", []byte(parent.Name))
			r.must(err)
			r.await("the write", func() bool {
				item, err := r.client.NewSession().Get(t.Context(), "k", cascade.Local(last.ID), cascade.After(written.Position))
				return err == nil && string(item.Value) == parent.Name
			})
		}
		if f := load.lap(); f.Reads.Failed+f.Writes.Failed > 0 {
			fair.Timed(t).Errorf("requests failed: %v, such as %s", f.Failures, f.Failure)
		}
		if installed := r.status(last).Counts.Snapshots; installed > 0 {
			t.Errorf("the orphan installed %d snapshots", installed)
		}
		load.finish()
	})
}

// forge commits a well-formed entry that no primary wrote to a stopped node's log.
func (r *rig) forge(n *devcluster.Node, id shard.ID, key, value string) {
	log, err := wal.Open(wal.Options{Dir: filepath.Join(n.Dir, "log"), Cluster: r.observer.Layout().Cluster})
	r.must(err)
	last := log.Extent(id).Last
	put := shard.Effect{Kind: shard.Put, Key: []byte(key), Value: []byte(value)}
	entry := shard.Draft{Epoch: last.Epoch, Effects: []shard.Effect{put}}.After(last)
	log.Append(id, []shard.Entry{entry})
	log.Commit(id, entry.Position)
	r.must(log.Close())
}

func TestDivergedCopyStopsAndIsRebuilt(t *testing.T) {
	r := start(t, devcluster.Options{Nodes: 5, Shards: 4})
	node, session := r.Nodes[4], r.client.NewSession()
	read := func(key string) (string, error) {
		item, err := r.client.NewSession().Get(t.Context(), key, cascade.Local(node.ID))
		return string(item.Value), err
	}
	for _, key := range []string{"a", "b"} {
		_, err := session.Put(t.Context(), key, []byte("true"))
		r.must(err)
		r.await("the write", func() bool { value, _ := read(key); return value == "true" })
	}
	node.Terminate()
	r.forge(node, r.client.ShardOf("a"), "a", "forged")
	r.must(node.Restart())
	// Until the shard is written, the copy merely seems to be ahead of its parent.
	r.await("the forged value", func() bool { value, _ := read("a"); return value == "forged" })

	r.inject(node, fault.Rules{DiskDelay: 200 * time.Millisecond}) // So that the rebuild can be seen.
	time.Sleep(5 * poll)
	_, err := session.Put(t.Context(), "{a}:other", nil)
	r.must(err)
	r.await("the alarm", func() bool { return r.status(node).Counts.Alarms > 0 })
	if value, err := read("a"); !errors.Is(err, cascade.ErrStale) {
		t.Errorf("after the alarm the copy answered %q, %v", value, err)
	}
	if value, err := read("b"); value != "true" {
		t.Errorf("another shard answered %q, %v", value, err)
	}
	r.inject(node, fault.Rules{})
	r.await("the rebuild", func() bool {
		value, err := read("a")
		if err == nil && value != "true" {
			t.Fatalf("after the alarm the copy answered %q", value)
		}
		return err == nil
	})
	if c := r.status(node).Counts; c.Snapshots != 1 || !strings.Contains(node.LogTail(), "level=ERROR") {
		t.Errorf("want one snapshot and an error in the log, got %d and:\n%s", c.Snapshots, node.LogTail())
	}
	files, _ := filepath.Glob(filepath.Join(node.Dir, "overwritten", "conflict-*"))
	if len(files) != 1 || r.status(node).Store.Conflicts != 1 {
		t.Fatalf("the overwritten copy is kept in %v, and the node reports %+v", files, r.status(node).Store)
	}
	if kept, err := os.ReadFile(files[0]); !strings.Contains(string(kept), `"op":"put","key":"a","value":"forged"}`) {
		t.Errorf("the kept writes are %s, %v", kept, err)
	}
	r.wantNoFailover()
}
