package wal

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

const (
	testDir     = "/node/log"
	testCluster = "test-cluster"
	testShards  = 3
	patience    = 20 * time.Second
)

// tester is what testing.T and rapid.T share.
type tester interface {
	Helper()
	Fatalf(format string, args ...any)
}

func must(t tester, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// owner plays the node: it opens a log and takes its callbacks.
type owner struct {
	*Log
	t       tester
	repairs []error
	news    signal

	summaryBytes int64
	keep         time.Duration

	mu        sync.Mutex
	durable   map[shard.ID]shard.Position
	mark      replica.Mark
	syncs     int
	pressures int
	failures  []error
}

func newOwner(t tester) *owner {
	return &owner{t: t, news: make(signal, 1), durable: map[shard.ID]shard.Position{}}
}

func (o *owner) change(f func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	f()
	o.news.send()
}

func (o *owner) options(fs vfs.FS, budget int64) Options {
	return Options{
		FS: fs, Dir: testDir, Cluster: testCluster, Budget: budget, Keep: o.keep, summaryBytes: o.summaryBytes,
		Durable: func(id shard.ID) (p shard.Position) {
			o.change(func() { p = o.durable[id] })
			return p
		},
		Pressure:     func() { o.change(func() { o.pressures++ }) },
		BeforeRepair: func(reason error) error { o.repairs = append(o.repairs, reason); return nil },
		Synced:       func(m replica.Mark) { o.change(func() { o.mark, o.syncs = m, o.syncs+1 }) },
		Failed:       func(err error) { o.change(func() { o.failures = append(o.failures, err) }) },
	}
}

func (o *owner) open(fs vfs.FS, budget int64) *owner {
	o.t.Helper()
	var err error
	o.change(func() { o.mark = 0 })
	o.Log, err = Open(o.options(fs, budget))
	must(o.t, err)
	for unread := true; unread; runtime.Gosched() {
		o.retention.mu.Lock()
		unread = o.retention.unread != nil
		o.retention.mu.Unlock()
	}
	return o
}

// await waits for a condition, which it tests with o.mu held.
func (o *owner) await(what string, condition func() bool) {
	o.t.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		o.mu.Lock()
		met := condition()
		o.mu.Unlock()
		if met {
			return
		}
		select {
		case <-o.news:
		case <-time.After(5 * time.Millisecond):
		}
	}
	o.t.Fatalf("gave up waiting for %s", what)
}

func (o *owner) sync() {
	o.t.Helper()
	end := o.End()
	o.Sync()
	o.await("a sync", func() bool { return o.mark >= end })
}

func (o *owner) setDurable(id shard.ID, p shard.Position) { o.change(func() { o.durable[id] = p }) }

func entryAfter(prev shard.Point, epoch shard.Epoch, size int) shard.Entry {
	// Zeros, because a sector of them must not pass for a blank one.
	put := shard.Effect{Kind: shard.Put, Key: []byte("key"), Value: make([]byte, size)}
	return shard.Draft{Epoch: epoch, Effects: []shard.Effect{put}}.After(prev)
}

// story is the model of one shard: a log that is never trimmed.
type story struct {
	base      shard.Point
	entries   []shard.Entry
	committed shard.Position
}

func (s story) end() shard.Position { return s.base.Position + shard.Position(len(s.entries)) }

func (s story) at(p shard.Position) shard.Point {
	if p == s.base.Position {
		return s.base
	}
	return s.entries[p-s.base.Position-1].Point
}

func (s story) with(e shard.Entry) story {
	s.entries = append(slices.Clip(s.entries[:e.Position-s.base.Position-1]), e)
	return s
}

type model [testShards]story

// extend appends and commits one entry, in the log and in the model.
func (m *model) extend(l *Log, id shard.ID, size int) {
	e := entryAfter(m[id].at(m[id].end()), 1, size)
	m[id] = m[id].with(e)
	m[id].committed = e.Position
	l.Append(id, []shard.Entry{e})
	l.Commit(id, e.Position)
}

// contents returns what the log holds of a shard, whatever the keeper is doing.
func contents(t tester, l *Log, id shard.ID) story {
	t.Helper()
	for {
		x := l.Extent(id)
		entries, err := l.Read(id, x.Base.Position+1, x.Last.Position, 1<<30)
		if l.Extent(id) != x {
			continue
		}
		must(t, err)
		s := story{x.Base, entries, x.Committed}
		if s.at(s.end()) != x.Last {
			t.Fatalf("shard %d: the extent %+v ends elsewhere than its %d entries", id, x, len(entries))
		}
		return s
	}
}

// within reports whether s is a stretch of whole.
func (s story) within(whole story) bool {
	if s.base.Position < whole.base.Position || s.end() > whole.end() || s.base != whole.at(s.base.Position) {
		return false
	}
	return slices.EqualFunc(s.entries, whole.entries[s.base.Position-whole.base.Position:][:len(s.entries)],
		func(a, b shard.Entry) bool { return a.Point == b.Point && bytes.Equal(a.Bytes(), b.Bytes()) })
}

func (s story) String() string {
	return fmt.Sprintf("(%d..%d, committed %d)", s.base.Position, s.end(), s.committed)
}

func (o *owner) snapshot() (m model) {
	for id := range shard.ID(testShards) {
		m[id] = contents(o.t, o.Log, id)
	}
	return m
}

// matches reports whether got is want, less what may have been trimmed.
func (o *owner) matches(got, want model) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for id, g := range got {
		w := want[id]
		if !g.within(w) || g.end() != w.end() || g.committed != max(w.committed, g.base.Position) ||
			g.base.Position > max(w.base.Position, o.durable[shard.ID(id)]) {
			return false
		}
	}
	return true
}

func (o *owner) expect(want model) {
	o.t.Helper()
	if got := o.snapshot(); !o.matches(got, want) || len(o.repairs) > 0 {
		o.t.Fatalf("the log holds %v after the repairs %v, want %v and none", got, o.repairs, want)
	}
}

// image is a log's files.
type image map[string][]byte

func imageOf(t tester, fs vfs.FS) image {
	names, err := fs.List(testDir)
	must(t, err)
	files := image{}
	for _, name := range names {
		files[name], err = durable.ReadFile(fs, fs.PathJoin(testDir, name), 1<<30)
		must(t, err)
	}
	return files
}

func (files image) mount(t tester) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	must(t, durable.MakeDir(fs, testDir))
	for name, data := range files {
		f, err := fs.Create(fs.PathJoin(testDir, name), vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = f.Write(slices.Clone(data))
		must(t, err)
		must(t, f.Sync())
	}
	must(t, durable.SyncDir(fs, testDir))
	return fs
}

func (files image) segments() (names []string) {
	for name := range files {
		if strings.HasSuffix(name, segmentSuffix) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// sector returns the name of the file that holds sector n, and its bytes.
func (files image) sector(n sectorNumber) (string, []byte) {
	for _, name := range slices.Backward(files.segments()) {
		if first, _ := parseSegmentName(name); first <= n {
			return name, files[name][segment{first: first}.offset(n):][:sectorBytes]
		}
	}
	return "", nil
}

func (files image) clone() image {
	copied := image{}
	for name, data := range files {
		copied[name] = slices.Clone(data)
	}
	return copied
}

func powerLoss(fs *vfs.MemFS) *vfs.MemFS { return fs.CrashClone(vfs.CrashCloneCfg{}) }
