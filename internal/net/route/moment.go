package route

import (
	"crypto/rand"
	"encoding/binary"
	"sync"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A plain barrier begins anew wherever it is resumed, so a cookie would carry it for ever. One with a
// name ends: its moment lies before whenever a process first saw that name, and soon binds no read there.

// momentName is random, and never zero.
type momentName uint64

const (
	nameBits = 64
	// maxMoments bounds the names that a process remembers. One that it has forgotten only binds reads for longer.
	maxMoments = 1 << 14
)

// Moment is a barrier with a name.
type Moment struct {
	name momentName
	by   shard.Instant // It was no later than this.
}

var moments struct {
	sync.Mutex
	seen map[momentName]*Moment
	own  *Moment // The last that was named here.
}

// NameMoment returns the present.
func NameMoment() *Moment { return momentAfter(clock.Now()) }

// momentAfter returns one that is no earlier than a time. Sessions share it, so that other processes meet few names.
func momentAfter(at shard.Instant) *Moment {
	moments.Lock()
	defer moments.Unlock()
	if moments.own == nil || moments.own.by <= at {
		var random [8]byte
		_, _ = rand.Read(random[:]) // It never fails.
		moments.own = noteMoment(momentName(binary.LittleEndian.Uint64(random[:]) | 1))
	}
	return moments.own
}

// momentNamed returns the moment of a token.
func momentNamed(name momentName) *Moment {
	moments.Lock()
	defer moments.Unlock()
	return noteMoment(name)
}

// noteMoment needs the lock.
func noteMoment(name momentName) *Moment {
	if moments.seen[name] == nil {
		if moments.seen == nil || len(moments.seen) == maxMoments {
			moments.seen = make(map[momentName]*Moment)
		}
		moments.seen[name] = &Moment{name: name, by: clock.Now()}
	}
	return moments.seen[name]
}

// binds reports that a read of the default age could still reach back past the moment, which may be nil.
func (m *Moment) binds() bool {
	return m != nil && capAge(shard.MaxAge, clock.Now().Sub(m.by)) < shard.MaxAge
}

// Follow makes the session and its tokens read nothing from before a moment, which may be nil.
func (s *Session) Follow(m *Moment) {
	for m.binds() {
		old, both := s.moment.Load(), m
		if old != m && old.binds() {
			both = momentAfter(max(old.by, m.by)) // Nobody knows which of the two came first.
		}
		if s.moment.CompareAndSwap(old, both) {
			return
		}
	}
}
