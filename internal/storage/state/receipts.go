package state

import (
	"bytes"
	"encoding/binary"
	"maps"

	"github.com/cascade-kv/cascade/internal/shard"
)

// receiptChunkBytes ends a chunk, after the receipt that passes it.
const receiptChunkBytes = 16 << 10

// receiptPage is how many receipts end a page, at the end of their chunk.
const receiptPage = 4 << 10

// requestPageBytes of chunks end a page of ids alone.
const requestPageBytes = 16 * receiptChunkBytes

// bytesPerReceipt of an outcome count as one more receipt.
const bytesPerReceipt = 256

// receiptChunk is a run of receipts, each request:16 position time outcome:bytes.
// Nothing indexes them: only a member reads them, and it reads them all.
type receiptChunk struct {
	packed       []byte
	lastTime     shard.LogTime
	lastPosition shard.Position
}

func appendReceiptKey(dst []byte, id shard.ID, time shard.LogTime, position shard.Position) []byte {
	dst = binary.BigEndian.AppendUint64(appendSection(dst, id, receiptSection), uint64(time))
	return binary.BigEndian.AppendUint64(dst, uint64(position))
}

// oldestReceipt returns the earliest time that a shard must remember at now.
func oldestReceipt(now shard.LogTime) shard.LogTime { return now - min(now, shard.RequestMemory) }

func (t *table) remember(r shard.Receipt) {
	if r.Request == (shard.RequestID{}) {
		return
	}
	t.noteAnswered(&r)
	if len(t.receipts) == 0 || len(t.receipts[len(t.receipts)-1].packed) >= receiptChunkBytes {
		t.receipts = append(t.receipts, receiptChunk{})
	}
	c := &t.receipts[len(t.receipts)-1]
	packed := appendReceipt(c.packed, &r)
	t.bytes += int64(cap(packed) - cap(c.packed))
	*c = receiptChunk{packed, max(c.lastTime, r.Time), r.Position}
}

func appendReceipt(packed []byte, r *shard.Receipt) []byte {
	packed = binary.AppendUvarint(append(packed, r.Request[:]...), uint64(r.Position))
	return appendBytes(binary.AppendUvarint(packed, uint64(r.Time)), r.Outcome)
}

// answeredSerials has the senders that have a large outcome in a table, and how far each needs its outcomes
// no more. Those are left out whenever the table's receipts are read, so they never reach the disk.
type answeredSerials map[shard.Sender]senderSerials

type senderSerials struct{ answered, lastLarge shard.Serial }

// owed reports that the sender still needs a large outcome.
func (s senderSerials) owed() bool { return s.answered < s.lastLarge }

// noteAnswered mostly touches no map, since few senders are owed a large outcome for long.
func (t *table) noteAnswered(r *shard.Receipt) {
	const senderBytes = 40
	large := r.Outcome.Droppable()
	if !large && (r.Answered == 0 || t.owedSenders == 0) {
		return
	}
	sender := r.Request.Sender()
	serials, listed := t.answered[sender]
	if !large && !serials.owed() || !listed && r.Answered == 0 {
		return
	}
	if t.answered == nil {
		t.answered = answeredSerials{}
	}
	if !listed {
		t.bytes += senderBytes
	}
	if serials.owed() {
		t.owedSenders--
	}
	serials.answered = max(serials.answered, r.AnsweredUpTo())
	if large {
		serials.lastLarge = max(serials.lastLarge, r.Request.Serial())
	}
	if serials.owed() {
		t.owedSenders++
	}
	t.answered[sender] = serials
}

// drop returns a table's chunk without the outcomes that have been answered.
func (a answeredSerials) drop(packed []byte) (kept []byte) {
	if len(a) == 0 {
		return packed
	}
	for r := (reader{rest: packed}); len(r.rest) > 0; {
		receipt := r.receipt()
		serials, listed := a[receipt.Request.Sender()]
		if listed && receipt.Request.Serial() <= serials.answered && receipt.Outcome.Droppable() {
			receipt.Outcome = shard.Dropped
		}
		kept = appendReceipt(kept, &receipt)
	}
	return kept
}

func (r *reader) receipt() (receipt shard.Receipt) {
	copy(receipt.Request[:], r.take(uint64(len(receipt.Request))))
	receipt.Position, receipt.Time, receipt.Outcome = shard.Position(r.number()), shard.LogTime(r.number()), r.bytes()
	return receipt
}

// unpackReceipts visits a chunk's receipts, up to any that is malformed.
func unpackReceipts(packed []byte, visit func(shard.Receipt)) error {
	r := reader{rest: packed}
	for len(r.rest) > 0 {
		if receipt := r.receipt(); !r.failed {
			visit(receipt)
		}
	}
	return r.err("receipt")
}

// Receipts returns, in position order, the receipts of the applied entries that
// have a request id and are within shard.RequestMemory of the last one's time.
func (s *Store) Receipts(id shard.ID) (receipts []shard.Receipt, err error) {
	var last shard.Receipt
	for more := true; more && err == nil; {
		more, err = s.ReceiptsAfter(id, last, func(r shard.Receipt) {
			r.Outcome = bytes.Clone(r.Outcome)
			receipts, last = append(receipts, r), r
		})
	}
	return receipts, err
}

// ReceiptsAfter visits a page of those Receipts that come after last, and reports
// whether more may follow. An outcome lasts only for its visit.
func (s *Store) ReceiptsAfter(id shard.ID, last shard.Receipt, visit func(shard.Receipt)) (more bool, err error) {
	room := receiptPage
	err = s.walkReceipts(id, last, func(packed []byte, oldest shard.LogTime) (bool, error) {
		err := unpackReceipts(packed, func(r shard.Receipt) {
			if r.Time >= oldest && r.Position > last.Position { // A frozen table may be on disk too.
				last.Position, room = r.Position, room-1-len(r.Outcome)/bytesPerReceipt
				visit(r)
			}
		})
		return room > 0, err
	})
	return room <= 0, err
}

// RequestsAfter is ReceiptsAfter for a caller that needs only the ids of those before a time, which is much
// quicker. It moves last's position and time along, and may visit a few that have grown too old.
func (s *Store) RequestsAfter(id shard.ID, last *shard.Receipt, before shard.LogTime, visit func(shard.RequestID)) (more bool, err error) {
	room := requestPageBytes
	err = s.walkReceipts(id, *last, func(packed []byte, _ shard.LogTime) (bool, error) {
		r, from := reader{rest: packed}, last.Position
		for len(r.rest) > 0 {
			request, position, time, _ := r.take(uint64(len(last.Request))), shard.Position(r.number()), shard.LogTime(r.number()), r.bytes()
			if r.failed || time >= before {
				return false, r.err("receipt")
			}
			if position > last.Position {
				last.Position, last.Time = position, time
				visit(shard.RequestID(request))
			}
		}
		if last.Position > from {
			room -= len(packed)
		}
		return room > 0, nil
	})
	return room <= 0, err
}

// walkReceipts visits the chunks that may have receipts after last, until that returns false or fails.
func (s *Store) walkReceipts(id shard.ID, last shard.Receipt, visit func(packed []byte, oldest shard.LogTime) (bool, error)) error {
	sh := s.shard(id)
	sh.mu.RLock()
	oldest := max(oldestReceipt(sh.time), last.Time)
	var chunks []receiptChunk // They only grow, so what is seen here stays as it is.
	answered := answeredSerials{}
	for _, t := range [...]*table{sh.frozen, sh.active} {
		if t != nil {
			chunks = append(chunks, t.receipts...)
			maps.Copy(answered, t.answered)
		}
	}
	it, err := s.disk.readSpan(sh.pinned, appendReceiptKey(nil, id, oldest, 0), appendSection(nil, id, receiptSection+1))
	sh.mu.RUnlock()
	if err != nil {
		return err
	}
	wanted := true
	for ok := it.first(); ok && err == nil && wanted; ok = it.next() {
		wanted, err = visit(it.value(), oldest)
	}
	for i := 0; i < len(chunks) && err == nil && wanted; i++ {
		if chunks[i].lastPosition > last.Position {
			wanted, err = visit(answered.drop(chunks[i].packed), oldest)
		}
	}
	return it.finish(err)
}

// withoutOldData cuts the receipts before a time from a chunk, if any of them holds data.
func withoutOldData(packed []byte, oldest shard.LogTime) []byte {
	kept := packed
	for r := (reader{rest: packed}); len(r.rest) > 0; {
		if receipt := r.receipt(); r.failed || receipt.Time >= oldest {
			break
		} else if receipt.Outcome.HoldsData() {
			kept = r.rest
		}
	}
	return kept
}

// receiptChanges returns what a flush writes to the receipt section: it deletes the chunks
// that have grown old, cuts the one that has in part, and adds the table's.
func (s *Store) receiptChanges(f *frozenShard) ([]change, error) {
	oldest := oldestReceipt(f.time)
	it, err := s.disk.iterate(appendSection(nil, f.sh.id, receiptSection), appendSection(nil, f.sh.id, receiptSection+1))
	if err != nil {
		return nil, err
	}
	var changes []change
	young, ok := appendReceiptKey(nil, f.sh.id, oldest, 0), it.First()
	for ; ok && bytes.Compare(it.Key(), young) < 0; ok = it.Next() {
		changes = append(changes, change{key: bytes.Clone(it.Key()), delete: true})
	}
	if ok {
		if kept := withoutOldData(it.Value(), oldest); len(kept) < len(it.Value()) {
			changes = append(changes, change{key: bytes.Clone(it.Key()), value: bytes.Clone(kept)})
		}
	}
	for _, c := range f.table.receipts {
		if c.lastTime >= oldest {
			kept := withoutOldData(f.table.answered.drop(c.packed), oldest)
			changes = append(changes, change{key: appendReceiptKey(nil, f.sh.id, c.lastTime, c.lastPosition), value: kept})
		}
	}
	return changes, it.finish(nil)
}
