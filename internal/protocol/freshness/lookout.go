package freshness

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Sighting is another machine's word on how much time has passed here (R6). It stands in
// for the clock of a client that tells no time, or that would be paused with this node.
type Sighting struct {
	// It holds for reads that had arrived by Asked, when its ping was sent.
	Asked shard.Instant
	// Sent is what such a client would say, had it taken its readings when the other machine did.
	Sent wire.Sent
	By   shard.NodeID
}

// Apply returns what to judge a read by, given what it says and when it arrived. It stays
// wire.Untold, which only a proof from after the arrival meets, unless s holds for the read.
func (s *Sighting) Apply(sent wire.Sent, arrival shard.Instant) wire.Sent {
	if sent == wire.Untold && s != nil && s.Asked >= arrival {
		return s.Sent
	}
	return sent
}

// Lookout counts time by one boot of a peer. The zero Lookout knows nothing.
type Lookout struct {
	// It counts from older, which is kept old enough to come before any proof that serves.
	older, newer answer
	// lead is how far the peer's wall clock was ahead of its other one when it last told both, in milliseconds.
	lead int64
	told bool
}

// answer is a reading of the peer's clock, and one of ours from after it.
type answer struct{ read, heard shard.Instant }

// latest returns the most that our clock reads, unless it has stopped, when the peer's reads t.
func (a answer) latest(t shard.Instant) shard.Instant {
	elapsed := t.Sub(a.read)
	return a.heard.Add(elapsed + Drift(elapsed))
}

// Observe takes an exchange whose answer is here now, and returns what it shows.
func (l *Lookout) Observe(e Exchange, now shard.Instant) wire.Sent {
	present := answer{e.Read, now}
	if now.Sub(l.newer.heard) >= shard.MaxAge {
		l.older, l.newer = l.newer, present
	}
	// Too little time means that the peer's clock has stopped, and much too much that ours has.
	if latest := l.older.latest(e.Read); l.older.heard == 0 || latest < e.Sent || latest.Sub(now) > maxOvershoot {
		l.older, l.newer = present, present
	}
	return l.count(e.Read)
}

// NoticeLeap takes both of the peer's clocks, as of its last answer. If the wall clock has gained, the other may
// have stood still for as long as ours. The count then starts again, and NoticeLeap returns what that answer still shows.
func (l *Lookout) NoticeLeap(wall shard.WallTime, read, now shard.Instant) (sent wire.Sent, leapt bool) {
	lead := int64(wall) - time.Duration(read).Milliseconds()
	if leapt = l.told && lead-l.lead > OutrunBy.Milliseconds(); leapt {
		l.older, l.newer = answer{read, now}, answer{read, now}
	}
	l.lead, l.told = lead, true
	return l.count(read), leapt
}

func (l *Lookout) count(read shard.Instant) wire.Sent {
	return wire.Sent{Reading: l.older.heard, Latest: l.older.latest(read)}
}
