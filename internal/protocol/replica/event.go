package replica

import "github.com/cascade-kv/cascade/internal/shard"

// EventKind names a change that an operator may want to know about.
type EventKind string

// The kinds of Event.
const (
	TookOver    EventKind = "took over"
	ShedLoad    EventKind = "could not keep up, and asked a member to take over"
	SteppedDown EventKind = "stepped down"
	Resigned    EventKind = "found that its disk has gone back"
	Evicted     EventKind = "evicted a member"
	Recruited   EventKind = "recruited a member"
	Reattached  EventKind = "changed parent"
	Installed   EventKind = "installed a snapshot"
	Freed       EventKind = "freed a copy"
	Alarm       EventKind = "found a damaged copy"
)

// Need says why a copy takes a snapshot.
type Need string

// The needs.
const (
	WasEmpty        Need = "the copy was empty"
	WasDamaged      Need = "the copy was damaged, or of another history"
	OtherHistory    Need = "the copy was of another history, which the snapshot contradicts"
	OlderGeneration Need = "the shard has started a new generation"
	BehindSources   Need = "the logs of its sources begin after the copy's end"
	BehindPrimary   Need = "the primary needs the copy, and its log begins after the copy's end"
	NoRoomForLog    Need = "its disk had no room for the log"
)

// Event is one change to one shard.
type Event struct {
	Kind   EventKind
	Shard  shard.ID
	Peer   shard.NodeID // The other node concerned, if any.
	Reason string
	// From and To are where the copy stood before and after a snapshot.
	From, To shard.Point
}

// Note counts an event and passes it to the observer.
func (c *Copy) Note(kind EventKind, other shard.NodeID, reason string) {
	c.note(Event{Kind: kind, Shard: c.ID, Peer: other, Reason: reason})
}

func (c *Copy) note(e Event) {
	counts := &c.host.Counts
	switch e.Kind {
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
	c.host.Observer.Happened(e)
}
