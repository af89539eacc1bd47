package writes

import (
	"github.com/cascade-kv/cascade/internal/shard"
)

// A copy drops a receipt from its disk once the log's time has passed it (W2), and only an entry moves that
// time. A receipt may hold a value that its write has deleted, so a quiet shard logs entries for that purpose.

// lapses are the times, in order, after which such an entry is due. The receipts that end
// within one bucketSpan share the last of their times, so none outstays its own by more.
type lapses []shard.LogTime

func (l *lapses) add(until shard.LogTime) {
	if n := len(*l); n > 0 && (*l)[n-1]/bucketSpan == until/bucketSpan {
		*l = (*l)[:n-1]
	}
	*l = append(*l, until)
}

// pass drops those that an entry of this time has served.
func (l *lapses) pass(now shard.LogTime) {
	for len(*l) > 0 && now > (*l)[0] {
		*l = (*l)[1:]
	}
}

// OwesLapse reports that the copy leads, and that an entry would now end some receipts that hold data.
func (x *Index) OwesLapse() bool {
	if x.term == nil || x.receipts == nil {
		return false
	}
	return len(x.receipts.lapses) > 0 && x.term.logTime() > x.receipts.lapses[0]
}

// lapseReceipts waits for the entries in flight, of which one may be its own.
func (t *Term) lapseReceipts() {
	if t.index.OwesLapse() && t.copy.Applied() == t.copy.Last().Position {
		t.Append(shard.Draft{})
	}
}
