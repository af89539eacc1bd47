package syncset

import (
	"time"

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

// logTime is the time that an entry would get now.
func (p *primary) logTime() shard.LogTime {
	return p.timeBase + shard.LogTime(p.host.Awake().Sub(p.timeBaseAt)/time.Millisecond)
}

// owesLapse reports that an entry would now end some receipts that hold data.
func (p *primary) owesLapse() bool {
	return p != nil && p.receipts != nil && len(p.receipts.lapses) > 0 && p.logTime() > p.receipts.lapses[0]
}

// lapseReceipts waits for the entries in flight, of which one may be its own.
func (p *primary) lapseReceipts() {
	if p.owesLapse() && p.copy.Applied() == p.copy.Last().Position {
		p.append(shard.Draft{})
	}
}
