package syncset

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A copy drops a receipt from its disk once the log's time has passed it (W2), and only an entry moves that
// time. A receipt may hold a value that its write has deleted, so a quiet shard logs one entry for that purpose.

// logTime is the time that an entry would get now.
func (p *primary) logTime() shard.LogTime {
	return p.timeBase + shard.LogTime(p.host.Awake().Sub(p.timeBaseAt)/time.Millisecond)
}

// owesLapse reports that an entry would now end every receipt that holds data.
func (p *primary) owesLapse() bool {
	return p != nil && p.receipts != nil && p.receipts.dataUntil != 0 && p.logTime() > p.receipts.dataUntil
}

// lapseReceipts waits for the entries in flight, of which one may be its own.
func (p *primary) lapseReceipts() {
	if p.owesLapse() && p.copy.Applied() == p.copy.Last().Position {
		p.append(shard.Draft{})
	}
}
