package replica

import "github.com/cascade-kv/cascade/internal/shard"

// EventKind names a change that an operator may want to know about.
type EventKind string

// The kinds of Event.
const (
	TookOver    EventKind = "took over"
	SteppedDown EventKind = "stepped down"
	Resigned    EventKind = "found that its disk has gone back"
	Evicted     EventKind = "evicted a member"
	Recruited   EventKind = "recruited a member"
	Reattached  EventKind = "changed parent"
	Installed   EventKind = "installed a snapshot"
	Freed       EventKind = "freed a copy"
	Alarm       EventKind = "found a damaged copy"
)

// Event is one change to one shard.
type Event struct {
	Kind   EventKind
	Shard  shard.ID
	Peer   shard.NodeID // The other node concerned, if any.
	Reason string
}

// Note counts an event and passes it to the observer.
func (c *Copy) Note(kind EventKind, other shard.NodeID, reason string) {
	counts := &c.host.Counts
	switch kind {
	case TookOver:
		counts.Takeovers++
	case Evicted:
		counts.Evictions++
	case Reattached:
		counts.Reattaches++
	case Installed:
		counts.Snapshots++
	case Alarm:
		counts.Alarms++
	}
	c.host.Observer.Happened(Event{Kind: kind, Shard: c.ID, Peer: other, Reason: reason})
}
