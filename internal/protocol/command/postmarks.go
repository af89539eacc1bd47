package command

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// keptScopes is how many of the latest scopes are remembered at least. A new key takes two at most.
const keptScopes = 100_000

// Postmarks remembers when the latest write of each key and tag was sent (W5). It goes by ops and not by effects,
// since the delete of an absent key must bar an older put too. What it forgets, it takes for later than it was.
type Postmarks struct {
	newer, older sendTimes
	forgotten    shard.Instant // The latest of all that it has dropped.
}

type sendTimes struct {
	sent   map[Scope]shard.Instant
	latest shard.Instant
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
	for i := range ops {
		_, follows := ScopesOf(&ops[i])
		for _, scope := range follows {
			sent = max(sent, m.forgotten, m.older.sent[scope], m.newer.sent[scope])
		}
	}
	return sent
}

func (m *Postmarks) note(scope Scope, sent shard.Instant) {
	g := &m.newer
	if len(g.sent) == keptScopes {
		m.forgotten = max(m.forgotten, m.older.latest)
		m.older, m.newer = m.newer, sendTimes{sent: m.older.sent}
		clear(g.sent)
	}
	if g.sent == nil {
		g.sent = make(map[Scope]shard.Instant)
	}
	g.sent[scope], g.latest = max(g.sent[scope], sent), max(g.latest, sent)
}
