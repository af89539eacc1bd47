package meter

import (
	"cmp"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/prefetch"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// markEvery is in a shard's own time, which is part of each entry. So every copy
	// picks the same entries to mark, with no message and no clock.
	markEvery = shard.LogTime(1000)
	// keptMarks reach back past shard.MaxAge, where a copy stops serving.
	keptMarks = 6
)

// Trails records when each copy applied the first entry of each second. It is not
// safe for concurrent use.
type Trails struct {
	byShard []trail
}

type trail struct {
	marks  []wire.Mark
	period shard.LogTime // Of the newest mark.
}

// Applied takes entries that a copy has just applied. It calls now only to make a mark.
func (t *Trails) Applied(id shard.ID, entries []shard.Entry, now func() time.Time) {
	period := periodOf(entries[len(entries)-1])
	if int(id) >= len(t.byShard) {
		t.byShard = append(t.byShard, make([]trail, int(id)+1-len(t.byShard))...)
	}
	held := &t.byShard[id]
	if held.marks != nil && held.period == period {
		return
	}
	if len(held.marks) == keptMarks {
		held.marks = slices.Delete(held.marks, 0, 1)
	}
	first := slices.IndexFunc(entries, func(e shard.Entry) bool { return periodOf(e) == period })
	held.period = period
	held.marks = append(held.marks, wire.Mark{Position: entries[first].Position, At: wire.MicrosOf(now())})
}

// Warm is a hint that a shard's entries are applied next.
func (t *Trails) Warm(id shard.ID) {
	if int(id) < len(t.byShard) {
		prefetch.Object(&t.byShard[id])
	}
}

func periodOf(e shard.Entry) shard.LogTime { return e.Receipt().Time / markEvery }

// Of returns a copy's marks.
func (t *Trails) Of(id shard.ID) []wire.Mark {
	if int(id) < len(t.byShard) {
		return slices.Clone(t.byShard[id].marks)
	}
	return nil
}

// Latest returns the n of these shards that were marked last, since only a recent write shows a lag.
func (t *Trails) Latest(among []shard.ID, n int) []shard.ID {
	ids := slices.DeleteFunc(slices.Clone(among), func(id shard.ID) bool { return int(id) >= len(t.byShard) || t.byShard[id].marks == nil })
	markedAt := func(id shard.ID) wire.Micros { return t.byShard[id].marks[len(t.byShard[id].marks)-1].At }
	slices.SortFunc(ids, func(a, b shard.ID) int { return cmp.Compare(markedAt(b), markedAt(a)) })
	return ids[:min(len(ids), n)]
}

// Lag is the time from a primary's commit of an entry until a copy applied it. It
// compares two wall clocks, and is as good as they agree.
type Lag struct {
	Time time.Duration `json:"ns"`
	// Growing says that the copy still lacks the entry, so Time is a lower bound.
	Growing bool `json:"growing,omitempty"`
}

// LagOf compares a copy's trail, taken at now, with its primary's. It returns nil
// if no recent write shows the lag.
func LagOf(own, primary wire.Trail, now wire.Micros) *Lag {
	var lag *Lag
	for _, committed := range primary.Marks {
		if committed.Position > own.Applied {
			if waited := now.Sub(committed.At); waited > 0 && (lag == nil || waited > lag.Time) {
				return &Lag{Time: waited, Growing: true}
			}
			break
		}
		i := slices.IndexFunc(own.Marks, func(m wire.Mark) bool { return m.Position == committed.Position })
		if i >= 0 && now.Sub(committed.At) < markLife {
			lag = &Lag{Time: max(0, own.Marks[i].At.Sub(committed.At))}
		}
	}
	return lag
}
