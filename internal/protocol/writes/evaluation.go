package writes

import (
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Work is counted in the visits of command.Budget, which take between 0.1 and 5 µs. See journal/work-outside-the-lock.md.
const (
	// A write is short if its commands take at most this, and its lookups as much again.
	shortVisits      = 1000
	shortVisitsPerOp = 8
	// shortVisitsPerScript is what a lock or a limiter takes, with room to spare.
	shortVisitsPerScript = 100
	// stepVisits is for all the writes of one step. Those that come after it is spent go to workers.
	stepVisits = 10_000
	// elementVisits is for a lookup of elements in the state, which may have to unpack a block.
	elementVisits = 8
	// maxPendingPassed deletes of pending entries take a worker about as long as those entries take to commit.
	maxPendingPassed = 4 * shard.MaxWriteVisits
	// copiedBytesPerVisit is for the values that lookups return.
	copiedBytesPerVisit = 4 << 10
)

// obstacle is why an evaluation has stopped, and its results are void.
type obstacle uint8

const (
	none          obstacle = iota
	notNow                 // A row is not in memory, the step has no budget left, or the write has been given up.
	overBudget             // The write is not short.
	behindDeletes          // It keeps passing the deletes of entries that are pending, or were at its start.
	uncheckedTime          // It depends on the time of day, and members must first confirm that (W3).
	disputedKey            // It depends on which of two clocks is right.
	disputedLife           // A command sets a lifetime while two clocks are tied.
	disputedTime           // It shows or stores the time, and no agreed one has preceded the tie.
	unreservedKey          // A script uses a key that another write may be using.
	failedDisk
)

// evaluation runs one write against the end of the log. It implements command.Log. Once an obstacle
// is met it stops the engine and takes every key for absent, so the engine needs to know of none.
type evaluation struct {
	inputs
	scratch   command.Scratch
	cancelled atomic.Bool // Set within a step, while a worker runs it.

	effects  []shard.Effect
	outcome  shard.Outcome
	spent    int // The visits of its commands.
	obstacle obstacle
	needs    TimeCheck  // With uncheckedTime.
	err      error      // With failedDisk.
	reached  []shard.Op // Stand for what its scripts have used beyond the keys that they name.
	wanted   []byte     // With unreservedKey.

	onPending, onStored func(rows int) bool // passPending and pass, which are bound only once.
}

// inputs are all that an evaluation sees of its node.
type inputs struct {
	id    shard.ID
	rows  replica.Rows
	state replica.State // Only on a worker.
	// The overlay has the pending entries, which follow applied. The rows may have those too, or some of them.
	overlay  *command.Overlay
	applied  shard.Position
	pending  []shard.Entry
	deletion lastDeletions
	reach    reach

	now           walltime.Span
	checked       TimeCheck
	disputedUntil shard.WallTime // Zero unless two clocks are tied.
	position      shard.Position // Later than the version of any row.
	lookups       int            // The visits that are left for those.
	passed        int            // Deleted and hidden rows.
	passedPending int            // Those of them that the overlay has deleted.
}

type lastDeletions interface {
	LastDeletion(key []byte) shard.Position
}

// prepare makes an evaluation see the log as it is now, and only what memory holds of the state.
func (t *Term) prepare(e *evaluation, checked TimeCheck, visits int) {
	applied := t.copy.Applied()
	e.inputs = inputs{
		id: t.copy.ID, rows: t.host.State.InMemory(),
		overlay: &t.overlay, applied: applied, pending: t.copy.After(applied), deletion: t.deletions,
		now: t.host.TimeOfDay(), checked: checked, position: t.copy.Last().Position + 1, lookups: visits,
	}
	if t.copy.ApplyingLong() {
		e.rows = rowsInUse{}
	}
	if tie := &t.host.Clocks.Tie; tie.Tied() {
		e.disputedUntil = tie.DisputedUntil(t.host.Now, t.host.Wall)
	}
	e.obstacle, e.spent, e.reached = none, 0, nil
	e.bind(command.Scripting{Interpreter: t.host.Scripts, Shards: t.host.Layout.Shards()})
	e.scratch.Visits, e.scratch.OnBug, e.scratch.DisputedUntil = visits, t.host.OnBug, e.disputedUntil
	e.scratch.Level = t.host.Level
	e.scratch.Sparing = t.node.receipts.tight() // One large reply would then hold up all writes for seconds.
}

// bind makes the engine call back to this evaluation.
func (e *evaluation) bind(scripting command.Scripting) {
	scripting.Guard = e
	e.scratch.Scripting = scripting
	if e.onStored == nil {
		e.onPending, e.onStored, e.scratch.Abandoned = e.passPending, e.pass, e.cancelled.Load
	}
}

// rowsInUse stands for a state that a long change has locked. A worker waits for that, as it does for the disk.
type rowsInUse struct{}

func (rowsInUse) Lookup(shard.ID, []byte) (shard.Row, error) { return shard.Row{}, shard.ErrOnDisk }

func (rowsInUse) Element(shard.ID, []byte, []byte) ([]byte, bool, error) {
	return nil, false, shard.ErrOnDisk
}

func (rowsInUse) WalkElements(shard.ID, []byte, shard.Walk, func(name, value []byte) bool) error {
	return shard.ErrOnDisk
}

func visitsOfShort(w *shard.Write) int {
	visits := shortVisits + shortVisitsPerOp*len(w.Ops)
	for i := range w.Ops {
		if isLoneScript(w.Ops[i]) {
			visits += shortVisitsPerScript
		}
	}
	return min(visits, shard.MaxWriteVisits-1)
}

// evaluateInStep returns an evaluation that lasts until the next call.
func (t *Term) evaluateInStep(r *request) *evaluation {
	n, e, w := t.node, &t.node.evaluation, r.next()
	if n.stepAt != t.host.Now {
		n.stepAt, n.stepVisits = t.host.Now, stepVisits
	}
	short := visitsOfShort(w)
	visits := min(short, max(n.stepVisits, 1))
	t.prepare(e, r.checked, visits)
	e.reach = reach{write: r.write, claims: r.claims, line: &t.line}
	if n.stepVisits <= 0 && slices.ContainsFunc(w.Ops, func(op shard.Op) bool { return command.LooksUp(&op) }) {
		e.obstacle = notNow
		return e
	}
	e.run(w.Ops)
	e.reach = reach{}
	n.stepVisits -= e.spent + visits - e.lookups
	if e.obstacle == overBudget && visits < short {
		e.obstacle = notNow
	}
	return e
}

// lengthen gives a prepared evaluation a write's whole budget. The engine then enforces all of it.
func (e *evaluation) lengthen() { e.scratch.Visits, e.lookups = shard.MaxWriteVisits, math.MaxInt }

func (e *evaluation) run(ops []shard.Op) {
	for i := 0; i < len(ops) && e.checked == Unchecked; i++ {
		if command.NamesTime(&ops[i]) {
			e.obstacle, e.needs = uncheckedTime, OneMember
			return
		}
	}
	e.effects, e.outcome = e.scratch.Evaluate(ops, e, e.position, e.now)
	if e.obstacle == none {
		e.spent = e.scratch.Spent()
	}
	if e.disputedUntil != 0 && e.now.Unknown() && e.scratch.ToldTime() {
		e.stop(disputedTime)
	}
	// Replies that are too large would be so with any budget.
	if e.outcome.Failure == shard.EffectsTooLarge && e.scratch.Stopped() && e.scratch.Visits < shard.MaxWriteVisits {
		e.stop(overBudget)
	}
}

// failAsTooLarge replaces what the evaluation has found.
func (e *evaluation) failAsTooLarge() {
	e.effects, e.outcome = nil, shard.Outcome{Failure: shard.EffectsTooLarge, Results: []int64{0}}
}

// hasLargeReplies reports that the outcome is more than a primary logs while it is short of memory for request ids.
func (e *evaluation) hasLargeReplies() bool {
	bytes := 0
	for _, reply := range e.outcome.Replies {
		bytes += len(reply)
	}
	return e.obstacle == none && bytes > shard.MaxSparingReplyBytes
}

func (e *evaluation) stop(why obstacle) {
	if e.obstacle == none {
		e.obstacle, e.spent = why, e.scratch.Spent()
		e.scratch.Stop()
	}
}

// spend charges a lookup, and reports whether the evaluation goes on.
func (e *evaluation) spend(visits int) bool {
	e.lookups -= visits
	if e.lookups < 0 {
		e.stop(overBudget)
	}
	if e.cancelled.Load() {
		e.stop(notNow)
	}
	return e.obstacle == none
}

// pass charges rows that others have deleted. They make a write long, but never too large: whether
// they are still in the way depends on when entries commit and files are compacted.
func (e *evaluation) pass(rows int) bool {
	before := e.passed / command.RowsPerVisit
	e.passed += rows
	return e.spend(e.passed/command.RowsPerVisit - before)
}

// passPending is pass for the deletes of the overlay. A worker's has them also after they have been applied, and the state
// could skip them. So a worker that passes very many starts over.
func (e *evaluation) passPending(rows int) bool {
	e.passedPending += rows
	if e.passedPending > maxPendingPassed {
		e.stop(behindDeletes)
	}
	return e.pass(rows)
}

// check takes the error of a lookup.
func (e *evaluation) check(err error) {
	switch {
	case errors.Is(err, shard.ErrOnDisk):
		e.stop(notNow)
	case err != nil:
		e.err = err
		e.stop(failedDisk)
	}
}

// lookup returns a key's row at the end of the log.
func (in *inputs) lookup(key []byte) (shard.Row, error) {
	pending, written := in.overlay.Lookup(key, in.applied, in.pending)
	if written && !pending.NeedsValue {
		return pending.Row, nil
	}
	row, err := in.rows.Lookup(in.id, key)
	if written && err == nil {
		row.Version, row.ExpiresAt = pending.Version, pending.ExpiresAt
	}
	return row, err
}

// Row implements command.Log.
func (e *evaluation) Row(key []byte) shard.Row {
	if !e.spend(1) {
		return shard.Row{}
	}
	row, err := e.lookup(key)
	e.check(err)
	if row.ExpiresAt != 0 {
		e.checkDeadline(row)
	}
	if !e.spend(len(row.Value) / copiedBytesPerVisit) {
		return shard.Row{}
	}
	return row
}

// DeletedFrom implements command.Log.
func (e *evaluation) DeletedFrom(key []byte, from shard.Position) bool {
	return e.deletion.LastDeletion(key) >= from
}

// Element implements command.Log.
func (e *evaluation) Element(key, name []byte) ([]byte, bool) {
	return e.overlay.Elements(e.applied, e.pending).Element(storedElements{e}, key, name)
}

// Walk implements command.Log.
func (e *evaluation) Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	if e.obstacle == none {
		w.Passed = e.onPending
		e.overlay.Elements(e.applied, e.pending).Walk(storedElements{e}, key, w, visit)
	}
}

// storedElements are those beneath an evaluation's overlay.
type storedElements struct{ *evaluation }

func (s storedElements) Element(key, name []byte) ([]byte, bool) {
	if !s.spend(elementVisits) {
		return nil, false
	}
	value, found, err := s.rows.Element(s.id, key, name)
	s.check(err)
	return value, found
}

func (s storedElements) Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	if s.spend(elementVisits) {
		w.Passed = s.onStored
		s.check(s.rows.WalkElements(s.id, key, w, visit))
	}
}
