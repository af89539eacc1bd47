package workload

import (
	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// Rows are the values in a backup or an export, by key.
type Rows map[string][]byte

// RecordDump records the rows of a backup that began at start, as a read of every shared
// tag and ledger. positions is by shard. An export, which names none, passes nil.
func (r *Recorder) RecordDump(start history.Time, rows Rows, positions []cascade.Position) {
	end := r.Now()
	record := func(tag history.Tag, slots history.Slot) {
		op := history.Op{Kind: history.Dump, Via: history.Plain, Tag: tag, Start: start, End: end}
		if positions != nil {
			op.Via, op.Position = history.GoClient, history.Position(positions[r.ShardOf[tag]])
		}
		for slot := range slots {
			key := r.Key(tag, slot)
			value, present := rows[key]
			op.Items = append(op.Items, saw(key, slot, value, present, 0))
		}
		r.Record(&op)
	}
	for tag := range history.Tag(sharedTags) {
		record(tag, tagSlots)
	}
	for _, shard := range r.Covered() {
		record(r.ledgers[shard].tag, history.Slot(r.ledgers[shard].last.Load()+1))
	}
}
