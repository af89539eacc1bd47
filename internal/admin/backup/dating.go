package backup

import "github.com/cascade-kv/cascade/internal/shard"

// An entry has no time of day, only its shard's shard.LogTime. That keeps pace with real time for as
// long as one primary leads, and loses some at each takeover.

// logClock turns the log time of one primary into the time of day.
type logClock struct {
	Epoch    shard.Epoch    `json:"epoch"` // The last for which it is known to hold.
	Offset   shard.WallTime `json:"offset_ms"`
	Measured shard.WallTime `json:"measured_ms"`
}

// carryClock sets the clock for the entry that comes next, if it can be known. A primary's first entry has no
// outcome. So any other entry that starts an epoch is still the last primary's.
func (t *tail) carryClock(e shard.Entry, probed logClock) {
	if probed.Epoch == e.Epoch {
		t.Clock = probed
	} else if t.Clock.Epoch == t.Last.Epoch && len(e.Receipt().Outcome) > 0 {
		t.Clock.Epoch = e.Epoch
	}
}

// take dates the next entry, which existed at seen. One whose primary came and went unmeasured gets the
// latest date that it can have, so that no restore has a write from after its moment.
func (t *tail) take(e shard.Entry, probed logClock, seen shard.WallTime) datedEntry {
	logged := shard.WallTime(e.Receipt().Time)
	earliest, latest := logged+t.Clock.Offset, seen
	if t.Clock.Epoch == e.Epoch {
		latest = min(latest, earliest)
	} else if probed.Epoch > e.Epoch {
		latest = min(latest, logged+probed.Offset)
	}
	date := max(latest, t.Through+1)
	doubt := max(0, date-max(earliest, t.Through+1))
	t.Last, t.Through = e.Point, date-1
	return datedEntry{Entry: e, log: t.Log, date: date, doubt: doubt}
}
