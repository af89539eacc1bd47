package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// emptied is a cluster that has been backed up, and then emptied. Each of its shards had one row.
type emptied struct {
	*Cluster
	processes *devcluster.Cluster
	dir       string
	rows      table
}

func newEmptied(t *testing.T) *emptied {
	t.Parallel()
	processes := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 3})
	e := &emptied{Cluster: connect(t, processes, ""), processes: processes, dir: t.TempDir(), rows: table{}}
	for id := range shard.ID(e.shards) {
		e.rows[string(e.key(id))] = cell{value: "old"}
	}
	_, err := e.Import(t.Context(), e.rows.lines(), 1)
	must(t, err)
	_, err = e.Backup(t.Context(), depot.Folder(e.dir), false)
	must(t, err)
	e.deleteAll(t)
	return e
}

func (e *emptied) key(id shard.ID) []byte { return shard.KeyIn(id, e.shards) }

func (e *emptied) deleteAll(t *testing.T) {
	t.Helper()
	for key := range e.rows {
		must(t, e.write(t.Context(), shard.Op{Kind: shard.OpDelete, Key: []byte(key)}))
	}
}

func (e *emptied) resume(t *testing.T) {
	t.Helper()
	_, err := e.Restore(t.Context(), folder(e.dir), true)
	must(t, err)
	exported(t, e.Cluster).mustEqual(t, e.rows)
}

// wantLocked makes a request as an application would.
func (c *Cluster) wantLocked(t *testing.T, req wire.Request) {
	t.Helper()
	for range 30 {
		result := c.router.Do(t.Context(), &req, route.Plan{Timeout: time.Second / 2})
		if result.Err == nil {
			t.Fatalf("shard %d answered %+v during a restore", req.Shard, req)
		}
		if strings.Contains(result.Err.Reason, "until `cascade restore` has finished") {
			return
		}
	}
	t.Fatalf("shard %d never said that it is being restored", req.Shard)
}

// begun returns a run that has stopped just after its beginning.
func begun(t *testing.T, c *Cluster, dir string) *restore {
	t.Helper()
	r, err := c.newRestore(t.Context(), folder(dir))
	must(t, err)
	must(t, r.begin(t.Context(), false))
	return r
}

// countAll counts every row as stored.
func countAll(t *testing.T, r *restore) {
	t.Helper()
	for _, part := range r.missingParts() {
		must(t, r.count(t.Context(), part, wholePart))
	}
}

// claimed returns a run that has stopped after its first lock.
func claimed(t *testing.T, e *emptied) *restore {
	t.Helper()
	r, err := e.newRestore(t.Context(), folder(e.dir))
	must(t, err)
	_, _, err = r.claim(t.Context(), false)
	must(t, err)
	return r
}

func TestARestoreThatHasBegunHoldsEveryShard(t *testing.T) {
	e := newEmptied(t)
	killed := begun(t, e.Cluster, e.dir)
	for id := range shard.ID(e.shards) {
		e.wantLocked(t, wire.Request{Verb: wire.Change, Shard: id, Write: shard.Write{Ops: []shard.Op{{Kind: shard.OpDelete, Key: e.key(id)}}}})
	}
	e.wantLocked(t, wire.Request{Verb: wire.Change, Write: shard.Write{Ops: []shard.Op{{Kind: shard.OpDelete, Key: killed.locks[0].key}}}})

	must(t, e.renewAll(t.Context(), killed.locks))
	e.wantLocked(t, wire.Request{Verb: wire.Get, Keys: [][]byte{e.key(0)}, After: 1})
	e.wantLocked(t, wire.Request{Verb: wire.Get, Keys: [][]byte{killed.locks[0].key, e.key(0)}})
	e.wantLocked(t, wire.Request{Verb: wire.Scan, Range: shard.Range{Prefix: killed.locks[0].key, Limit: 1}})
	_, err := e.Backup(t.Context(), depot.Folder(t.TempDir()), false)
	wantError(t, err, "only part of a backup")
	wantError(t, err, "with rows missing")
	_, err = e.Export(t.Context(), io.Discard)
	wantError(t, err, "only part of a backup")

	e.resume(t)
	if got := e.router.Do(t.Context(), &wire.Request{Verb: wire.Get, Keys: [][]byte{e.key(0)}}, route.Plan{}); got.Err != nil || !got.Response.Rows[0].Exists() {
		t.Errorf("after the restore, a read got %+v", got)
	}
}

func TestStatusNamesTheShardsThatARestoreHolds(t *testing.T) {
	e := newEmptied(t)
	await := func(locked int) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(retryPause) {
			var named []shard.ID
			problems := survey.All(t.Context(), e.router).Problems()
			for _, p := range problems {
				if strings.Contains(p.Advice, "--resume") {
					named = p.Shards
				}
			}
			if len(named) == locked {
				return
			}
			if time.Now().After(deadline) {
				t.Fatalf("%d shards are locked, and the problems are %+v", locked, problems)
			}
		}
	}
	killed := begun(t, e.Cluster, e.dir)
	await(e.shards)
	must(t, e.renewAll(t.Context(), killed.locks))
	await(e.shards)
	e.resume(t)
	await(0)
}

func TestARunThatWasOverruledChangesNothing(t *testing.T) {
	t.Parallel()
	for name, stall := range map[string]func(*testing.T, *emptied) (wake func() error){
		"before its claim": func(t *testing.T, e *emptied) func() error {
			r, err := e.newRestore(t.Context(), folder(e.dir))
			must(t, err)
			head, err := r.readLock(t.Context(), shard.Of(r.marker, r.shards))
			must(t, err)
			return func() error { return r.explain(r.take(t.Context(), head)) }
		},
		"among its locks": func(t *testing.T, e *emptied) func() error {
			r := claimed(t, e)
			return func() error { return r.explain(r.takeRest(t.Context(), func(*lock) bool { return false })) }
		},
		"before its rows": func(t *testing.T, e *emptied) func() error {
			r := begun(t, e.Cluster, e.dir)
			return func() error {
				_, err := r.finish(t.Context())
				return r.explain(err)
			}
		},
		"before it counts them": func(t *testing.T, e *emptied) func() error {
			r := begun(t, e.Cluster, e.dir)
			return func() error { return r.explain(r.count(t.Context(), 0, 1)) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			e := newEmptied(t)
			wake := stall(t, e)
			e.resume(t)
			e.deleteAll(t)
			if err := wake(); !errors.Is(err, errOverruled) {
				t.Errorf("the first run ended with %v", err)
			}
			exported(t, e.Cluster).mustEqual(t, table{})
			e.deleteAll(t) // No shard is locked.
		})
	}
}

func TestARestoreThatNeverBeganLetsGoOfAClusterInUse(t *testing.T) {
	e := newEmptied(t)
	used := e.key((claimed(t, e).head.shard + 1) % shard.ID(e.shards))
	must(t, e.write(t.Context(), shard.Op{Kind: shard.OpPut, Key: used, Value: []byte("live")}))
	_, err := e.Restore(t.Context(), folder(e.dir), true)
	wantError(t, err, "already has data")
	exported(t, e.Cluster).mustEqual(t, table{string(used): {value: "live"}})
}

func TestAResumedEndLeavesShardsInUseAlone(t *testing.T) {
	e := newEmptied(t)
	killed := begun(t, e.Cluster, e.dir)
	must(t, e.renewAll(t.Context(), killed.locks))
	open := killed.locks[(int(killed.head.shard)+1)%e.shards]
	countAll(t, killed)
	must(t, e.write(t.Context(), open.check(), shard.Op{Kind: shard.OpDelete, Key: open.key}))
	// No row was stored, as if the application had deleted its own, and the other shards had lost theirs.
	loseRows(t, e, killed.head)
	delete(e.rows, string(e.key(open.shard)))
	e.resume(t)
}

// loseRows moves a shard to a later generation, as an accepted loss would.
func loseRows(t *testing.T, e *emptied, l *lock) {
	later := *l
	later.Generation = l.Generation.AfterRenewal()
	locks := make([]*lock, e.shards)
	locks[l.shard] = &later
	must(t, e.renewAll(t.Context(), locks))
}

// A follower that died during the restore has been promoted, and has brought its lock back.
func TestALockThatComesBackReopensNoOtherShard(t *testing.T) {
	e := newEmptied(t)
	first := begun(t, e.Cluster, e.dir)
	_, err := first.finish(t.Context())
	must(t, err)
	e.deleteAll(t)
	for _, old := range first.locks { // The head's brings the marker too.
		value, err := json.Marshal(old.lockValue)
		must(t, err)
		must(t, e.write(t.Context(), shard.Op{Kind: shard.OpPut, Key: old.key, Value: value}))
		if old == first.head {
			must(t, e.write(t.Context(), shard.Op{Kind: shard.OpCheck, Key: old.key}, shard.Op{Kind: shard.OpPut, Key: first.marker, Value: []byte("0")}))
		}
		// This run is killed, so the next finds its claim.
		killed, err := e.newRestore(t.Context(), folder(e.dir))
		must(t, err)
		must(t, killed.begin(t.Context(), true))
		_, err = e.Restore(t.Context(), folder(e.dir), true)
		must(t, err)
		exported(t, e.Cluster).mustEqual(t, table{string(e.key(old.shard)): {value: "old"}})
		e.deleteAll(t)
	}
}

func TestShardsThatALossHasOpenedAreReported(t *testing.T) {
	renewed := shard.Generation(0).AfterRenewal()
	r := restore{Cluster: &Cluster{progress: io.Discard}, opened: []*lock{nil, {shard: 1, seen: renewed}}}
	must(t, r.reportOpened())
	r.opened[0] = &lock{seen: renewed.AfterLoss()}
	if !r.opened[0].opened() {
		t.Error("a shard that a loss has opened would get rows")
	}
	wantError(t, r.reportOpened(), "missing from shard 0,")
}

// Release 99a3844 locked nothing, and 7647529 left its locks empty.
func TestARestoreThatAnEarlierReleaseBeganIsRefused(t *testing.T) {
	e := newEmptied(t)
	r, err := e.newRestore(t.Context(), folder(e.dir))
	must(t, err)
	for _, left := range []shard.Op{
		{Kind: shard.OpPut, Key: r.marker, Value: []byte("1")},
		{Kind: shard.OpPut, Key: shard.RestoreLock(shard.Of(r.marker, e.shards), e.shards)},
	} {
		must(t, e.write(t.Context(), left))
		_, err = e.Restore(t.Context(), folder(e.dir), true)
		wantError(t, err, "a release before 3b92399 began this restore")
	}
}

func TestAResumedRestoreDoesNotCountItsOwnRowsAsKept(t *testing.T) {
	e := newEmptied(t)
	killed := begun(t, e.Cluster, e.dir)
	must(t, killed.check(t.Context(), killed.missingParts(), io.Discard))
	killed.manifest.Shards[1] = &Part{Shard: shard.ID(e.shards), Rows: 1} // It stops at a missing file.
	if _, err := killed.finish(t.Context()); !errors.Is(err, os.ErrNotExist) {
		t.Fatal(err)
	}
	must(t, killed.forgetCounts(t.Context())) // As if it had been killed before it counted its row.
	if done, err := e.Restore(t.Context(), folder(e.dir), true); err != nil || done.Kept != 0 {
		t.Errorf("got %+v, %v", done, err)
	}
	exported(t, e.Cluster).mustEqual(t, e.rows)
}

func TestRowsThatALossMayHaveTakenAreStoredAgain(t *testing.T) {
	e := newEmptied(t)
	killed := begun(t, e.Cluster, e.dir)
	must(t, e.renewAll(t.Context(), killed.locks))
	must(t, killed.count(t.Context(), 0, wholePart))
	loseRows(t, e, killed.locks[0])
	wantError(t, killed.end(t.Context()), "with a loss")
	e.resume(t)
}

// A follower that died between the lock and the renewal has been promoted, into a generation below the lock's.
func TestARenewalDoesNotHideThatRowsWereLost(t *testing.T) {
	e := newEmptied(t)
	killed, err := e.newRestore(t.Context(), folder(e.dir))
	must(t, err)
	between := shard.Generation(0).AfterRenewal()
	killed.manifest.Shards[0].Position = between.Origin()
	must(t, killed.begin(t.Context(), false))
	killed.locks[0].Generation = between
	must(t, e.renewAll(t.Context(), killed.locks))
	countAll(t, killed)
	e.resume(t)
}

// As above, but the loss comes after the resumed run has taken its locks.
func TestALossJustBeforeARenewalIsNoticed(t *testing.T) {
	e := newEmptied(t)
	r, err := e.newRestore(t.Context(), folder(e.dir))
	must(t, err)
	between := shard.Generation(0).AfterRenewal()
	r.manifest.Shards[0].Position = between.Origin()
	must(t, r.begin(t.Context(), false))
	countAll(t, r)
	lost := *r.locks[0]
	lost.Generation = between
	must(t, e.renewAll(t.Context(), []*lock{&lost, nil, nil}))
	_, err = r.finish(t.Context())
	wantError(t, err, "with a loss")
	e.resume(t)
}

func TestAShardThatHasLostItsLockIsNotRenewed(t *testing.T) {
	e := newEmptied(t)
	r := begun(t, e.Cluster, e.dir)
	lost := r.locks[(int(r.head.shard)+1)%e.shards]
	must(t, e.write(t.Context(), lost.check(), shard.Op{Kind: shard.OpDelete, Key: lost.key}))
	wantError(t, e.renewAll(t.Context(), r.locks), "with a loss")

	// The run may have read the lock just before the loss. No write commits until a renewal has ended.
	primary := survey.Shard(t.Context(), e.router, lost.shard).Config(lost.shard).Primary().Node
	if late := e.router.Do(t.Context(), &wire.Request{Verb: wire.Renew, Shard: lost.shard, Generation: lost.Generation}, route.Plan{Node: primary}); late.Err != nil {
		t.Fatal(late.Err)
	}
	must(t, e.write(t.Context(), shard.Op{Kind: shard.OpPut, Key: e.key(lost.shard)}))
	if at, err := e.committed(t.Context(), lost.shard); err != nil || at.Generation().Renewed() {
		t.Errorf("the shard passes for a finished one, at %v: %v", at, err)
	}
}

func TestARestoresKeysInOldFilesAreNotStored(t *testing.T) {
	e := newEmptied(t)
	rows := maps.Clone(e.rows)
	rows[string(shard.RestoreLock(0, e.shards))], rows[shard.RestorePrefix+"sum"] = cell{}, cell{value: "1"}
	_, err := e.Import(t.Context(), table{shard.RestorePrefix + "sum": {}}.lines(), 1)
	wantError(t, err, "line 1: the key")

	r := begun(t, e.Cluster, e.dir)
	var part bytes.Buffer
	out := newCompressor()
	out.Reset(&part)
	_, err = io.Copy(out, rows.lines())
	must(t, errors.Join(err, out.Close(), os.WriteFile(partPath(e.dir, 0), part.Bytes(), 0o600)))
	r.manifest.Shards = []*Part{{Rows: int64(len(rows)), Bytes: int64(part.Len()), SHA256: fmt.Sprintf("%x", sha256.Sum256(part.Bytes()))}}
	_, err = r.finish(t.Context())
	must(t, err)
	exported(t, e.Cluster).mustEqual(t, e.rows)
}

func TestOnlyAnAdminLocksAShard(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Secure: true})
	c, key := connect(t, cluster, auth.ReadWrite.String()), shard.RestoreLock(0, 1)
	wantError(t, c.write(t.Context(), shard.Op{Kind: shard.OpPut, Key: key, Value: []byte("x")}), "only `cascade restore` may")
	wantError(t, c.write(t.Context(), shard.Op{Kind: shard.OpCheck, Key: key}), "only `cascade restore` may")
}

func TestARestoreWaitsOutAnOutageWhileItReads(t *testing.T) {
	e := newEmptied(t)
	for _, node := range e.processes.Nodes[1:] {
		node.Pause()
		defer time.AfterFunc(route.DefaultTimeout+2*time.Second, node.Resume).Stop()
	}
	e.resume(t)
}
