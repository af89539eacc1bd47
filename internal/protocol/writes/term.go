package writes

import (
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Leader is the sync set's side of a Term.
type Leader interface {
	// Refusal returns why the sync set cannot take a write now, or nil.
	Refusal(w *shard.Write) *wire.Refusal
	// Problem says why the shard commits nothing, or returns "".
	Problem() string
	// Paces reports that the followers cannot take a write now. Otherwise it counts the write.
	Paces(w *shard.Write) bool
	// Logged follows a write's entry, which has so many bytes.
	Logged(w *shard.Write, effects []shard.Effect, bytes int)
	// InDoubt reports that the primary was away, and is not yet sure of its log (S19).
	InDoubt() bool
	// TimeCheck says how many members have answered a ping that was sent after some moment.
	TimeCheck(since shard.Instant) TimeCheck
	// AskTime pings those members at once.
	AskTime()
}

// Term is the writes of one primary, from its takeover until it steps down.
type Term struct {
	node   *Node
	host   *replica.Host
	copy   *replica.Copy
	index  *Index
	leader Leader

	beganAt      shard.Instant
	unapplied    unappliedIDs
	overlay      command.Overlay // Of the entries that are not yet applied.
	deletions    *command.Term
	nextDeadline nextDeadline
	// The shard's clock read timeBase at timeBaseAt.
	timeBase   shard.LogTime
	timeBaseAt shard.Instant

	line
	answers
}

// Lead begins a term. It takes up the requests and the clock of the log that the takeover keeps.
func (x *Index) Lead(leader Leader) *Term {
	host, c := x.host, x.copy
	t := &Term{
		node: x.node, host: host, copy: c, index: x, leader: leader,
		beganAt: host.Now, timeBaseAt: host.Awake(),
		deletions:    x.node.deletions.Begin(c.Last().Position),
		nextDeadline: nextDeadline{briefAt: c.Last().Position},
	}
	_, t.timeBase = host.State.Applied(c.ID)
	for _, e := range c.After(c.Applied()) {
		receipt := e.Receipt()
		t.timeBase = receipt.Time
		t.unapplied.add(receipt.Request, e.Position, c.Applied())
	}
	x.term = t
	return t
}

// End answers every write that is still open. The entries stay in the log.
func (t *Term) End() {
	const why = "its primary was replaced during the write"
	t.dropHeld(why)
	t.release(func(w *waiter) bool { return t.giveUp(w, why) })
	t.index.term, t.index.reservedBytes = nil, 0
}

// Idle reports that no write is open, and that no entry is due for the receipts' sake.
func (t *Term) Idle() bool { return len(t.waiters)+len(t.held) == 0 && !t.index.OwesLapse() }

// Append gives a draft the next position, the epoch, the shard's time and a date.
// It logs nothing, and reports false, if the entry could not be sent to every reader of the log.
func (t *Term) Append(d shard.Draft) (_ shard.Entry, logged bool) {
	agreed := t.host.TimeOfDay()
	d.Epoch = t.copy.Config().Epoch
	d.Level = t.host.Level
	d.Time = t.logTime()
	d.Date = min(max(t.host.Wall, agreed.Earliest), agreed.Latest)
	e := d.After(t.copy.Last())
	if len(e.Bytes()) > wire.MaxEntryBytes {
		return shard.Entry{}, false
	}
	t.copy.Append(e)
	t.deletions.Note(d.Effects, e.Position)
	t.nextDeadline.note(d.Effects, e.Position, agreed.Latest)
	return e, true
}

// logTime is the time that an entry would get now.
func (t *Term) logTime() shard.LogTime {
	return t.timeBase + shard.LogTime(t.host.Awake().Sub(t.timeBaseAt)/time.Millisecond)
}

// Row returns a key's row at the end of the log. It may wait for the disk, so it is only for the lock of a restore, which a term reads once.
func (t *Term) Row(key []byte) shard.Row {
	applied := t.copy.Applied()
	in := inputs{id: t.copy.ID, rows: t.host.State, overlay: &t.overlay, applied: applied, pending: t.copy.After(applied)}
	row, err := in.lookup(key)
	t.host.Fail(err)
	return row
}

func (t *Term) unappliedRow(key []byte) (_ command.PendingRow, written bool) {
	applied := t.copy.Applied()
	return t.overlay.Lookup(key, applied, t.copy.After(applied))
}
