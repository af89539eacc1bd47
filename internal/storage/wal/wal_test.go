package wal

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

func (o *owner) size() int64 { return int64(o.store.sectors()) * sectorBytes }

// churn writes several budgets' worth to shard 0, whose state keeps up.
func (o *owner) churn(m *model) {
	for range 200 {
		m.extend(o.Log, 0, 1000)
		o.sync()
		o.setDurable(0, m[0].end())
	}
}

func (o *owner) awaitBudget() {
	o.await("the budget", func() bool { return o.size() <= o.opts.Budget })
}

func TestTrimmingKeepsIdleAndStuckShards(t *testing.T) {
	fs := vfs.NewCrashableMem()
	o, m := newOwner(t).open(fs, modelBudget), model{}
	m.extend(o.Log, 1, 100) // Idle: only its base has to last.
	o.setDurable(1, 1)
	for range 3 { // Stuck: more than a segment that never commits.
		e := entryAfter(m[2].at(m[2].end()), 1, 3000)
		m[2] = m[2].with(e)
		o.Append(2, []shard.Entry{e})
	}
	o.churn(&m)
	o.awaitBudget()
	must(t, o.Close())
	o.open(powerLoss(fs), modelBudget).expect(m)
	defer o.Close()
	if x := o.Extent(1); x.Base != m[1].at(1) {
		t.Errorf("the idle shard's extent is %+v, want it trimmed to its only entry", x)
	}
}

func TestTrimmingWaitsForTheState(t *testing.T) {
	o, m := newOwner(t).open(vfs.NewMem(), modelBudget), model{}
	defer o.Close()
	for range 200 {
		m.extend(o.Log, 0, 1000)
	}
	o.sync()
	o.await("pressure", func() bool { return o.pressures > 0 })
	o.expect(m)
	o.setDurable(0, 200)
	o.awaitBudget()
	o.expect(m)
}

func TestHoldLastsForItsTime(t *testing.T) { // T5
	synctest.Test(t, func(t *testing.T) {
		o, m := newOwner(t).open(vfs.NewMem(), modelBudget), model{}
		defer o.Close()
		o.Hold(0, 5, time.Minute)
		o.churn(&m)
		time.Sleep(50 * time.Second)
		if base := o.Extent(0).Base.Position; base > 5 {
			t.Fatalf("trimmed up to %d, past the hold", base)
		}
		o.expect(m)
		time.Sleep(11 * time.Second)
		if o.size() > modelBudget {
			t.Errorf("%d bytes remain after the hold ended", o.size())
		}
	})
}

func TestUnaskedRecordsAreSyncedOnceASecond(t *testing.T) { // T6
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		o, m := newOwner(t).open(fs, 0), model{}
		defer o.Close()
		for range 100 {
			m.extend(o.Log, 0, 300)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(lazyDelay)
		after := newOwner(t).open(powerLoss(fs), 0)
		defer after.Close()
		after.expect(m)
		time.Sleep(time.Hour)
		o.await("exactly one sync", func() bool { return o.syncs == 1 })
		o.Sync()
		o.await("the report of an empty sync", func() bool { return o.syncs == 2 })
	})
}

func TestLargeEntriesOnARealDisk(t *testing.T) {
	o, m := newOwner(t), model{}
	opts := o.options(vfs.Default, 0)
	opts.Dir = t.TempDir()
	for range 3 {
		var err error
		o.Log, err = Open(opts)
		must(t, err)
		m.extend(o.Log, 0, 5<<20)
		m.extend(o.Log, 1, 10)
		o.expect(m)
		o.sync()
		o.expect(m)
		must(t, o.Close())
	}
}

// failing returns fs, with one kind of operation failing while on is set.
func failing(fs vfs.FS, kind errorfs.OpKind, on *atomic.Bool) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind && on.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func TestNoSyncIsReportedAfterAFailure(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
		synctest.Test(t, func(t *testing.T) {
			var on atomic.Bool
			fs := vfs.NewCrashableMem()
			o, m := newOwner(t).open(failing(fs, kind, &on), 0), model{}
			on.Store(true)
			m.extend(o.Log, 0, 10)
			o.Sync()
			synctest.Wait()
			on.Store(false)
			m.extend(o.Log, 0, 10)
			o.Sync()
			time.Sleep(time.Minute)
			o.expect(m)
			if err := o.Close(); !errors.Is(err, syscall.ENOSPC) || o.syncs != 0 || len(o.failures) != 1 {
				t.Errorf("Close gave %v after %d syncs and the failures %v", err, o.syncs, o.failures)
			}
		})
	}
}

func TestOpenMakesWhatItFoundDurable(t *testing.T) {
	var on atomic.Bool
	fs := vfs.NewCrashableMem()
	o, m := newOwner(t).open(failing(fs, errorfs.OpFileSyncData, &on), 0), model{}
	on.Store(true) // The process dies between its write and its sync.
	m.extend(o.Log, 0, 2000)
	if o.Close() == nil {
		t.Fatal("the sync did not fail")
	}
	o.open(fs, 0).expect(m)
	defer o.Close()
	after := newOwner(t).open(fs.CrashClone(vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(1, 1))}), 0)
	defer after.Close()
	after.expect(m)
}

func TestAStalledDiskBacklogsAndStillReads(t *testing.T) {
	var stalled atomic.Bool
	release := make(chan struct{})
	o, m := newOwner(t).open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && stalled.Load() {
			<-release
			return syscall.EIO
		}
		return nil
	})), 0), model{}
	defer o.Close()
	defer close(release)
	stalled.Store(true)
	for i := range DefaultBacklog >> 22 {
		if o.Backlogged() {
			t.Fatalf("backlogged after %d entries", i)
		}
		m.extend(o.Log, 0, 1<<22)
	}
	if !o.Backlogged() {
		t.Error("not backlogged")
	}
	o.expect(m)
}

func TestAGapFailsTheLog(t *testing.T) {
	o := newOwner(t).open(vfs.NewMem(), 0)
	defer o.Close()
	o.Append(0, []shard.Entry{entryAfter(shard.Point{Position: 7}, 1, 10)})
	o.await("the failure", func() bool { return len(o.failures) == 1 })
	o.expect(model{})
}
