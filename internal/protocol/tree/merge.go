package tree

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// merging is a head's way to send its region one stream, when it is fed by sync sets in several other regions, as with homes.
// Each of those would otherwise cost every follower its own frames. Their entries have come far already, so they wait
// for the next frame that the head sends anyway, or for mergeGap after the last. See journal/merged-streams.md.
type merging struct {
	active  bool
	held    []*Branch
	sending bool          // A frame leaves in this step.
	sentAt  shard.Instant // Of the last entries.
}

// far reports that the branch is fed from another region.
func (b *Branch) far() bool { return b.parent != nil && b.parent.far }

// review counts the far parents.
func (m *merging) review(awake []*Branch) {
	first := slices.IndexFunc(awake, (*Branch).far)
	m.active = first >= 0 && slices.ContainsFunc(awake, func(b *Branch) bool { return b.far() && b.parent.peer != awake[first].parent.peer })
}

// forward feeds a follower's children, now or with the next frame. A proof never waits.
func (m *merging) forward(b *Branch) {
	switch {
	case !m.active:
	case b.far() && !b.hasProof():
		b.hold(&m.held)
		return
	case b.hasEntries():
		m.sentAt, m.sending = b.host.Now, true
	case b.hasProof():
		m.sending = true
	}
	b.feedChildren()
}

// flush ends a step. It returns when it must next be called, or zero.
func (m *merging) flush(now shard.Instant) shard.Instant {
	sending := m.sending
	if m.sending = false; len(m.held) == 0 {
		return 0
	}
	if due := m.sentAt.Add(mergeGap); now < due && !sending {
		return due
	}
	if release(&m.held) {
		m.sentAt = now
	}
	return 0
}
