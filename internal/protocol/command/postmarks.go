package command

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/prefetch"
)

// keptScopes is how many of the latest scopes are remembered at least. A new key takes two at most.
const keptScopes = 100_000

const waitingNotes = 32

// Postmarks remembers when the latest write of each key and tag was sent (W5). It goes by ops and not by effects,
// since the delete of an absent key must bar an older put too. What it forgets, it takes for later than it was.
type Postmarks struct {
	newer, older sendTimes
	forgotten    shard.Instant // The latest of all that it has dropped.
	// Nearly every write is only noted. Notes wait here while their slots come into the processor's cache.
	waiting []sendTime
}

type sendTime struct {
	scope Scope
	sent  shard.Instant // Zero in a free slot.
}

// sendTimes is a hash table with linear probing. Unlike a map, it can fetch a slot ahead of its use.
type sendTimes struct {
	slots  []sendTime // At most two thirds are used.
	used   int
	latest shard.Instant
}

// hashSeed keeps clients from choosing keys that crowd one stretch of slots. No result depends on it.
var hashSeed = maphash.MakeSeed()

func (g *sendTimes) home(scope Scope) int {
	home, _ := bits.Mul64(maphash.Comparable(hashSeed, scope), uint64(len(g.slots)))
	return int(home)
}

// slot returns the slot of a scope, or the free one where it belongs.
func (g *sendTimes) slot(scope Scope) *sendTime {
	for i := g.home(scope); ; i++ {
		if i == len(g.slots) {
			i = 0
		}
		if s := &g.slots[i]; s.scope == scope || s.sent == 0 {
			return s
		}
	}
}

func (g *sendTimes) get(scope Scope) shard.Instant {
	if g.used == 0 {
		return 0
	}
	return g.slot(scope).sent
}

func (g *sendTimes) put(note sendTime) {
	if 3*g.used >= 2*len(g.slots) {
		g.grow()
	}
	s := g.slot(note.scope)
	if s.sent == 0 {
		g.used++
	}
	*s = sendTime{note.scope, max(s.sent, note.sent)}
	g.latest = max(g.latest, note.sent)
}

func (g *sendTimes) grow() {
	old := g.slots
	g.slots = make([]sendTime, min(max(4*len(old), waitingNotes), keptScopes*3/2))
	for _, s := range old {
		if s.sent != 0 {
			*g.slot(s.scope) = s
		}
	}
}

// Admit reports whether a write may start now, and if so notes it. Any key may have been written up to unknown.
func (m *Postmarks) Admit(w *shard.Write, now, unknown shard.Instant) bool {
	if !slices.ContainsFunc(w.Ops, mayChange) {
		return true
	}
	ops, sent := w.KeyByKey(), now
	if mark := w.Postmark; mark != (shard.Postmark{}) {
		if unknown > mark.Yields || now > mark.Yields && m.latest(ops) > mark.Yields {
			return false
		}
		sent = min(sent, mark.Sent)
	}
	for i := range ops {
		touches, _ := ScopesOf(&ops[i])
		for _, scope := range touches {
			m.note(scope, sent)
		}
	}
	return true
}

func mayChange(op shard.Op) bool {
	return op.Kind != shard.OpCheck && op.Kind != shard.OpRead && op.Kind != shard.OpPublish
}

func (m *Postmarks) latest(ops []shard.Op) (sent shard.Instant) {
	m.storeWaiting()
	for i := range ops {
		_, follows := ScopesOf(&ops[i])
		for _, scope := range follows {
			sent = max(sent, m.forgotten, m.older.get(scope), m.newer.get(scope))
		}
	}
	return sent
}

func (m *Postmarks) note(scope Scope, sent shard.Instant) {
	if len(m.waiting) == waitingNotes {
		m.storeWaiting()
	}
	m.waiting = append(m.waiting, sendTime{scope, max(sent, 1)})
	if g := &m.newer; len(g.slots) > 0 {
		prefetch.Object(&g.slots[g.home(scope)])
	}
}

func (m *Postmarks) storeWaiting() {
	for _, note := range m.waiting {
		if m.newer.used == keptScopes {
			m.forgotten = max(m.forgotten, m.older.latest)
			m.older, m.newer = m.newer, sendTimes{slots: m.older.slots}
			clear(m.newer.slots)
		}
		m.newer.put(note)
	}
	m.waiting = m.waiting[:0]
}
