package replica

import (
	"errors"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Mark is a place in the node's one shared log. It rises with every record.
type Mark uint64

// Extent is what a log holds of one shard: the entries after Base, up to Last.
type Extent struct {
	Base      shard.Point
	Last      shard.Point    // Equals Base if there are no entries.
	Committed shard.Position // The last commit record, from Base to Last.
}

// ErrTrimmed reports a read at or below a log's base.
var ErrTrimmed = errors.New("the log no longer holds that position")

// Log is the node's log, shared by its shards. No method but Read waits for the
// disk. A log that fails reports no further sync, and tells its owner directly.
// Records become durable in the order in which they were added.
type Log interface {
	// Extent returns what the log holds. Trimming may raise Base at any time,
	// but never above what the State has made durable. Just after a start, Base may also fall.
	Extent(id shard.ID) Extent
	// Append adds entries with consecutive positions, the first from Base+1 to
	// Last+1. They replace everything from that position on (a cut, T7).
	Append(id shard.ID, entries []shard.Entry)
	// Warm is a hint that these shards are appended to next.
	Warm(ids []shard.ID)
	// Commit records that the entries up to position are committed.
	Commit(id shard.ID, position shard.Position)
	// Reset drops the shard's entries, and restarts its log after base.
	Reset(id shard.ID, base shard.Point)
	// Read returns entries from position from up to position to, which is at
	// most Last. It stops after the entry that passes maxBytes.
	Read(id shard.ID, from, to shard.Position, maxBytes int) ([]shard.Entry, error)
	// Prepare returns how far a Read of the entry at after, and of those that follow it up to to,
	// can go without the device. That holds until the next call. If the device is slow, it returns
	// after and reads on, and a later call finds them ready. It changes no Read's answer.
	Prepare(id shard.ID, after, to shard.Position, maxBytes int) shard.Position
	// End returns the mark that covers every record added so far.
	End() Mark
	// Sync asks for an fsync up to End, now. The log's owner is told the mark
	// when it is done, even if nothing was left to write. Records that nobody
	// asks about are synced within about a second (T6).
	Sync()
}

// Rows reads a state, also while it is being applied to. Each call sees a position at or after
// that of the last, and a walk may see several. The bytes that it gives stay valid.
type Rows interface {
	Lookup(id shard.ID, key []byte) (shard.Row, error)
	// Element and WalkElements are Lookup for the elements of a large collection.
	Element(id shard.ID, key, name []byte) (value []byte, found bool, _ error)
	WalkElements(id shard.ID, key []byte, w shard.Walk, visit func(name, value []byte) bool) error
}

// State holds the rows of the node's shards. With them, atomically, it holds
// each shard's applied point, log time and recent receipts.
type State interface {
	// EachKey shows visit the rows under a prefix that holds a whole tag, without their values, until it returns false. It may wait for the disk.
	// Passed is as in shard.Walk.
	EachKey(id shard.ID, prefix []byte, passed func(rows int) bool, visit func(shard.Row) bool) error
	// Applied returns the last entry applied and its time.
	Applied(id shard.ID) (shard.Point, shard.LogTime)
	// Apply applies committed entries that follow Applied. Readers see all of an
	// entry or none of it. Apply keeps no reference to the entries.
	Apply(id shard.ID, entries []shard.Entry) error
	// WarmWrites is a hint that entries which change these keys are applied next.
	WarmWrites(keys []shard.Key)
	// Rows may wait for the disk.
	Rows
	// InMemory returns Rows that never do, and fail with shard.ErrOnDisk instead.
	InMemory() Rows
	// ReceiptsAfter visits one page of the receipts after last, oldest first, and
	// reports whether more may follow. The pages hold those of the applied entries that
	// have a request id and are within shard.RequestMemory of the last entry's time.
	ReceiptsAfter(id shard.ID, last shard.Receipt, visit func(shard.Receipt)) (more bool, err error)
	// RequestsAfter does the same for the ids alone, of those before a time, and moves last along.
	RequestsAfter(id shard.ID, last *shard.Receipt, before shard.LogTime, visit func(shard.RequestID)) (more bool, err error)
	// Expired returns the Key and Type of up to limit rows at Applied that expire at or before now. It is
	// nearly free when there are none. It waits for no disk, so some may come only in a later call.
	Expired(id shard.ID, now shard.WallTime, limit int) ([]shard.Row, error)
	// NextExpiry returns a time before which Expired need not be called, or zero if no row has a lifetime.
	NextExpiry(id shard.ID) shard.WallTime
	// MayBeDue reports false only if a row at Applied does not expire at or before now. It waits for no disk.
	MayBeDue(id shard.ID, key []byte, now shard.WallTime) bool
	// Rebase starts a new generation. It applies the entries of tail, which follow Applied, with the versions
	// that shard.KeptVersion gives, and renames the applied point. That is durable, and a crash leaves all of it or none.
	Rebase(id shard.ID, tail []shard.Entry, origin shard.Point) error
	// Backlogged reports that the state is far behind in writing out what was
	// applied, so that new writes should be shed.
	Backlogged() bool
}

// FetchElements reads many elements side by side, outside any step, and returns them by their keys. It may leave any out.
type FetchElements func(id shard.ID, keys []shard.ElementKey, cancelled func() bool) map[string]Fetched

// Fetched is what Rows.Element has returned.
type Fetched struct {
	Value []byte
	Found bool
}
