package replica

import (
	"errors"
	"testing"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
)

// watchedCopy is a follower's copy, and all of the World that applying touches.
type watchedCopy struct {
	*Copy
	bystander

	applier          *Applier // The last that was to be run.
	state, published shard.Position
	date             freshness.Date
	failure          error
}

type watchedState struct {
	stateAt
	of *watchedCopy
}

type nullLog struct{ racingLog }

func (*nullLog) Append(shard.ID, []shard.Entry)  {}
func (*nullLog) Commit(shard.ID, shard.Position) {}

func (watchedState) WarmWrites([]shard.Key) {}

func (s watchedState) Apply(_ shard.ID, entries []shard.Entry) error {
	if s.of.failure == nil {
		s.of.state = entries[len(entries)-1].Position
	}
	return s.of.failure
}

func (w *watchedCopy) StartApplying(a *Applier) { w.applier = a }

func (w *watchedCopy) Readable(_ shard.ID, applied shard.Position, proven freshness.Date) {
	w.published, w.date = applied, proven
}

func newWatchedCopy() *watchedCopy {
	w := new(watchedCopy)
	world := World{Log: new(nullLog), State: watchedState{of: w}, Boots: w.bystander, Observer: w, Aside: w}
	w.Copy = Open(&Host{World: world, ManyEntries: DefaultManyEntries}, 0)
	w.OnApplied = func([]shard.Entry) {}
	return w
}

func (w *watchedCopy) step(input func()) {
	w.host.Now += 1000
	w.host.TakeApplied((*Copy).Forget)
	input()
	w.host.HandOver()
	w.Finish()
	w.host.Changed = nil
}

// take commits one entry of a size in a step, and proves it.
func (w *watchedCopy) take(valueBytes int) {
	w.step(func() {
		put := shard.Effect{Kind: shard.Put, Key: []byte("k"), Value: make([]byte, valueBytes)}
		w.Accept([]shard.Entry{shard.Draft{Epoch: 1, Effects: []shard.Effect{put}}.After(w.Last())})
		w.Prove(freshness.ProofOfRound(w.host.Now, w.Last()))
	})
}

func TestALongEntryIsAppliedBesideTheSteps(t *testing.T) {
	w := newWatchedCopy()
	w.take(1)
	before := w.date
	w.take(longBytes)
	w.take(1)
	if w.state != 1 || w.published != 1 || w.date != before || !w.ApplyingLong() {
		t.Fatalf("steps have applied %d, and published %d", w.state, w.published)
	}
	if pending := w.After(w.Applied()); len(pending) != 2 {
		t.Errorf("a write would be evaluated against %d entries", len(pending))
	}
	w.applier.Run()
	if w.state != 3 || w.published != 3 || w.date != w.Date() {
		t.Errorf("the applier has applied %d, and published %d", w.state, w.published)
	}
	w.step(func() {})
	if w.Applied() != 3 || w.Applying() || len(w.tail) > 0 {
		t.Errorf("the next step counts %d as applied, and keeps %d entries", w.Applied(), len(w.tail))
	}
}

func TestAWithdrawnProofStaysWithdrawn(t *testing.T) {
	w := newWatchedCopy()
	w.take(longBytes)
	w.step(func() { w.Taint("", "for a test") })
	w.applier.Run()
	if w.date != (freshness.Date{}) {
		t.Errorf("a tainted copy is offered with %+v", w.date)
	}
}

func TestNothingIsPublishedAfterAFailedApply(t *testing.T) {
	w := newWatchedCopy()
	w.take(longBytes)
	w.step(func() { w.Prove(freshness.ProofOfRound(w.host.Now, w.Last())) })
	w.failure = errors.New("the disk has failed")
	w.applier.Run()
	w.step(w.Touch)
	if w.published != 0 || w.date.Anchor != 0 || !errors.Is(w.host.Err, w.failure) {
		t.Errorf("position %d is published, and the node's error is %v", w.published, w.host.Err)
	}
}
