package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/admin/depot/depottest"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
)

// storageFault is what happens to one call to a bucket.
type storageFault string

const (
	refused    storageFault = "refused"
	answerLost storageFault = "answer lost"
	stalled    storageFault = "stalled"
	bitFlipped storageFault = "bit flipped"
	// The call fails, which mostly ends its run, and takes effect once another run has finished the job.
	landsLate storageFault = "lands late"
	// Another run does the whole job while the call waits, and the first then goes on.
	overtaken storageFault = "overtaken"
)

// storageJob is one of the commands, as an operator would run it until it succeeds.
type storageJob struct {
	prepare func(*trial) // May be nil.
	run     func(*trial) error
	verify  func(*trial)
	reads   bool // It only reads the bucket.
	alone   bool // It needs the cluster to itself.
}

// trial is one job with one fault. Each has a key of its own in the cluster.
type trial struct {
	*testing.T
	*Cluster
	server  *depottest.Server
	written atomic.Int64 // The key's last value.
	saved   atomic.Int64 // The last that a run has said to be in the bucket.
}

func (tr *trial) bucket() depot.Store { return tr.server.Bucket(tr.T, "p") }

func (tr *trial) change() (value int64, _ error) {
	value = tr.written.Add(1)
	return value, tr.write(tr.Context(), shard.Op{Kind: shard.OpPut, Key: []byte(tr.Name()), Value: fmt.Appendf(nil, "%03d", value)})
}

// wantSaved checks every file, and that a restore would give a value which is no older than the one said to be saved.
func (tr *trial) wantSaved() {
	_, err := Check(tr.Context(), Origin{Store: tr.bucket()}, io.Discard)
	must(tr.T, err)
	rows, err := archived(tr.Context(), Origin{Store: tr.bucket()})
	must(tr.T, err)
	if got := rows[tr.Name()].value; got < fmt.Sprintf("%03d", tr.saved.Load()) || got > fmt.Sprintf("%03d", tr.written.Load()) {
		tr.Errorf("a restore gives %q, where %d was saved and %d written", got, tr.saved.Load(), tr.written.Load())
	}
}

func flipBit(data []byte, seed int) {
	if len(data) > 0 {
		data[seed*7919%len(data)] ^= 1
	}
}

// play runs a job with a fault at its nth call, and returns how many calls its first run made.
func (job storageJob) play(t *testing.T, c *Cluster, conditions depottest.Conditions, fault storageFault, n int) int {
	tr := &trial{T: t, Cluster: New(c.router, io.Discard), server: depottest.Start(t, conditions)}
	if job.prepare != nil {
		job.prepare(tr)
	}
	var calls atomic.Int64
	var handling sync.Mutex
	late := func() {}
	tr.server.Handle(func(r depottest.Request) depottest.Answer {
		hit := int(calls.Add(1)) == n
		if hit && fault == stalled {
			<-r.Context().Done()
			return depottest.Answer{}
		}
		if !hit {
			return tr.server.Do(r)
		}
		handling.Lock()
		defer handling.Unlock()
		if fault == landsLate {
			late = func() { tr.server.Do(r) }
		}
		return job.disturb(tr, r, fault, n)
	})
	err := job.run(tr)
	made := int(calls.Load())
	tr.server.Handle(tr.server.Do)
	handling.Lock()
	defer handling.Unlock()
	switch {
	case err == nil:
	case fault == answerLost || fault == stalled:
		t.Errorf("a passing failure ended the run: %v", err)
	case (fault == refused || fault == landsLate) && (!strings.Contains(err.Error(), "AccessDenied") || errors.Is(err, depot.ErrDamaged)):
		t.Errorf("the run does not say why it failed: %v", err)
	}
	if err != nil {
		must(t, job.run(tr))
	}
	late()
	job.verify(tr)
	return made
}

func (job storageJob) disturb(tr *trial, r depottest.Request, fault storageFault, n int) depottest.Answer {
	switch fault {
	case answerLost:
		tr.server.Do(r)
		return depottest.Answer{}
	case bitFlipped:
		flipBit(r.Data, n)
		a := tr.server.Do(r)
		if r.Method == http.MethodGet {
			flipBit(a.Body, n)
		}
		return a
	case overtaken:
		_ = job.run(tr) // The first run may take over in turn, if it has other calls under way.
		return tr.server.Do(r)
	default:
		return depottest.Refusal(http.StatusForbidden, "AccessDenied")
	}
}

func (job storageJob) playAll(t *testing.T, c *Cluster) {
	kinds, faults := []depottest.Conditions{depottest.Obeys}, []storageFault{refused, answerLost, stalled, bitFlipped}
	if !job.reads {
		kinds, faults = append(kinds, depottest.Ignores), append(faults, landsLate, overtaken)
	}
	var trials errgroup.Group
	if trials.SetLimit(16); job.alone {
		trials.SetLimit(1)
	}
	for _, conditions := range kinds {
		for n := range job.play(t, c, conditions, refused, 0) {
			for _, fault := range faults {
				trials.Go(func() error {
					t.Run(fmt.Sprintf("%s, call %d %s", conditions, n+1, fault), func(t *testing.T) { job.play(t, c, conditions, fault, n+1) })
					return nil
				})
			}
		}
	}
	must(t, trials.Wait())
}

// backUp changes the key first, so that no two runs write the same file.
func (tr *trial) backUp(run func() (*Manifest, error)) error {
	if _, err := tr.change(); err != nil {
		return err
	}
	tr.saved.Store(1)
	if _, err := run(); err != nil && !strings.Contains(err.Error(), "was finished at") {
		return err
	}
	return nil
}

func (tr *trial) finishBackup() error {
	return tr.backUp(func() (*Manifest, error) { return tr.Backup(tr.Context(), tr.bucket(), true) })
}

func (tr *trial) backUpByGroup() error {
	return cmp.Or(tr.backUp(func() (*Manifest, error) { return tr.BackupGroup(tr.Context(), tr.bucket(), 0) }), tr.finishBackup())
}

// leaveDamagedBackup has a run for the group store both shards, and damages one.
func (tr *trial) leaveDamagedBackup() {
	_, err := tr.change()
	must(tr.T, err)
	_, err = tr.BeginBackup(tr.Context(), tr.bucket(), false)
	must(tr.T, err)
	_, err = tr.BackupGroup(tr.Context(), tr.bucket(), 0)
	must(tr.T, err)
	must(tr.T, depot.WriteFile(tr.Context(), tr.bucket(), partName(shard.Of([]byte(tr.Name()), tr.shards)), []byte("damaged")))
}

// archiveAndPrune takes an archiver's steps one by one: twice a base, a write and a segment, and then its upkeep.
func (tr *trial) archiveAndPrune() error {
	ctx, atOnce := tr.Context(), make(chan struct{})
	close(atOnce)
	a, err := tr.Follow(ctx, tr.bucket(), FollowOptions{Retention: time.Nanosecond})
	if err != nil {
		return err
	}
	w := &tracker{groupWriter: a.groups[0]}
	for range 2 {
		if err := w.takeBase(ctx, 1); err != nil {
			return err
		}
		end, based := w.tailOf(0)
		time.Sleep(time.Duration(based+1-w.now()) * time.Millisecond) // So that the base before it has expired.
		value, err := tr.change()
		if err := cmp.Or(err, w.catchUp(ctx, end, 0), w.keepStoring(ctx, atOnce)); err != nil {
			return err
		}
		tr.saved.Store(max(value, tr.saved.Load()))
	}
	if err := w.findLosses(ctx); err != nil {
		return err
	}
	if lost := w.lostFile(0); lost != "" {
		tr.Errorf("the archiver misses %s", lost)
	}
	return w.prune(ctx, w.stored.Load().oldest)
}

func TestAFaultAtAnyCallToTheStorageLeavesTheResultExact(t *testing.T) {
	t.Parallel()
	start := func(t *testing.T, shards int) *Cluster {
		return connect(t, devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: shards}), "")
	}
	t.Run("backup", func(t *testing.T) {
		storageJob{run: (*trial).finishBackup, verify: (*trial).wantSaved}.playAll(t, start(t, 2))
	})
	t.Run("group and resume", func(t *testing.T) {
		storageJob{prepare: (*trial).leaveDamagedBackup, run: (*trial).backUpByGroup, verify: (*trial).wantSaved}.playAll(t, start(t, 2))
	})
	t.Run("archive and prune", func(t *testing.T) {
		storageJob{run: (*trial).archiveAndPrune, verify: (*trial).wantSaved}.playAll(t, start(t, 1))
	})
	for name, save := range map[string]func(*trial) error{"restore a backup": (*trial).finishBackup, "restore an archive": (*trial).archiveAndPrune} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			storageJob{
				prepare: func(tr *trial) { must(tr.T, save(tr)); tr.wantAndDeleteKey() },
				run: func(tr *trial) error {
					_, err := tr.Restore(tr.Context(), Origin{Store: tr.bucket()}, true)
					return err
				},
				verify: (*trial).wantAndDeleteKey, reads: true, alone: true,
			}.playAll(t, start(t, 1))
		})
	}
}

func (tr *trial) wantAndDeleteKey() {
	exported(tr.T, tr.Cluster).mustEqual(tr.T, table{tr.Name(): {value: fmt.Sprintf("%03d", tr.written.Load())}})
	must(tr.T, tr.write(tr.Context(), shard.Op{Kind: shard.OpDelete, Key: []byte(tr.Name())}))
}
