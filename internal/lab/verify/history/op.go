// Package history is the record of what clients sent and got back.
//
// Every recorder has keys of its own and times everything by its own monotonic
// clock, so nothing in a history depends on another machine's clock.
package history

import (
	"fmt"
	"slices"
	"time"
)

// Time is the time since a recorder began, on its monotonic clock.
type Time = time.Duration

// Position is a place in a shard's log. Zero also stands for "not given".
type Position uint64

// Tag numbers one of a recorder's key tags.
type Tag uint32

// Slot numbers a key within its tag.
type Slot uint32

// Value stands for the bytes of a value. No two puts have the same one. In a
// counter it is the count.
type Value uint64

// Session numbers a sequence of operations whose reads must never go backwards.
// Zero is no session.
type Session uint32

// Node is an index into Header.Nodes, counted from 1. Zero leaves the choice to
// the Go client.
type Node uint32

// Special values and slots.
const (
	Absent  Value = 0
	Garbled Value = 1<<63 - 1 // Bytes that were never written to this key.

	// CounterSlot is only ever incremented, by one, and no other slot is.
	CounterSlot Slot = 0
)

// DefaultAge is the age of a read that names none.
const DefaultAge = 5 * time.Second

// BriefLife is the expiry of a StoredBrief.
const BriefLife = 300 * time.Millisecond

// Kind is what an operation asked for.
type Kind uint8

// The kinds of operation.
const (
	Put Kind = iota
	Delete
	CompareAndSet
	Increment
	Batch
	DeleteTag
	Get
	MultiGet // One tag's share of a multi-get.
	Scan     // Has an item for every slot in the range covered, absent or not.
	Feed     // Has an item for every change to the tag in (After, Position].
	Copy     // One node's whole copy of a tag. The only item holds its digest.
	Dump     // One tag's rows in a backup or an export, like a Scan. Start is when the command began.
	Kinds
)

var kindNames = [Kinds]string{
	"put", "delete", "compare-and-set", "increment", "batch", "delete-tag",
	"get", "multi-get", "scan", "feed", "copy", "dump",
}

func (k Kind) String() string { return kindNames[k] }

// Writes reports whether operations of this kind change data.
func (k Kind) Writes() bool { return k < Get }

// Via is the interface that an operation used.
type Via uint8

// The interfaces.
const (
	GoClient Via = iota
	Plain        // Redis commands, which return no position.
	Extended     // The CS. commands.
	Vias
)

func (v Via) String() string { return [Vias]string{"Go", "RESP", "RESP CS"}[v] }

// Result is how an operation ended, after all its attempts.
type Result uint8

// The results.
const (
	OK        Result = iota
	Conflict         // The condition failed, and nothing was written.
	Refused          // No answer to a read; a write that will never apply.
	Unknown          // A write that may apply at any later time.
	Malformed        // A reply that the interface does not allow.
	Reapplied        // A repeat with the same request id got another outcome.
	Results
)

func (r Result) String() string {
	return [Results]string{"ok", "conflict", "refused", "unknown", "malformed", "reapplied"}[r]
}

// Flags qualify an operation.
type Flags uint16

// The flags.
const (
	Local      Flags = 1 << iota // Node's own copy had to answer or refuse.
	Final                        // Part of the sweep after the load.
	Private                      // On a tag that only one session uses, one operation at a time.
	LagProbe                     // Sent on a write's acknowledgement, for that write's position.
	Repeated                     // Sent again, with the same request id, after an unknown outcome.
	Piped                        // One of a RESP pipeline, which has a Session to itself.
	Unanswered                   // Its pipeline's connection ended before the reply.
	Solo                         // A write of a Go client that has only this Session, and never reads.
	OwnFeed                      // The feed of a tag, and not that of its whole shard.
)

// Action is what an Item says about its key.
type Action uint8

// The actions.
const (
	Saw         Action = iota // The key held Value, at Version if that is given.
	Expected                  // The write was conditional on Version, which held Value.
	Stored                    // The write put Value.
	StoredBrief               // The write put Value, with an expiry.
	Deleted
	Added // The write added one. Value is the sum, if the write returned it.
	Actions
)

// Item is one key's part in an operation.
type Item struct {
	Slot    Slot
	Action  Action
	Value   Value
	Version Position
}

// Changes reports whether the item writes its key.
func (i Item) Changes() bool { return i.Action >= Stored }

// Op is one operation on one tag. Start is before its first byte was sent, and
// End after its last reply arrived.
type Op struct {
	Start, End Time
	MaxAge     time.Duration
	Position   Position // As returned.
	After      Position // The least position that a read asked for.
	Items      []Item
	Error      string
	Tag        Tag
	Session    Session
	Node       Node
	Kind       Kind
	Via        Via
	Result     Result
	Flags      Flags
}

// Is reports whether the operation has any of these flags.
func (o *Op) Is(flags Flags) bool { return o.Flags&flags != 0 }

// Header describes a recording.
type Header struct {
	Recorder string    // Unique, and part of every key.
	Began    time.Time // For people; no check uses it.
	Seed     uint64
	Shards   int
	Nodes    []string
	ShardOf  []int // By Tag.
	// Numbers, by Tag, are in the tags' names if the recorder kept to a sample of the
	// shards. Otherwise a tag's number is the Tag itself.
	Numbers []int `json:",omitempty"`
}

// Prefix returns what all keys of a tag begin with.
func (h *Header) Prefix(tag Tag) string { return "{" + h.TagName(tag) + "}:" }

// TagName returns the text between a key's braces.
func (h *Header) TagName(tag Tag) string {
	number := int(tag)
	if h.Numbers != nil {
		number = h.Numbers[tag]
	}
	return fmt.Sprintf("verify-%s-%d", h.Recorder, number)
}

// Covered returns the shards in which the recorder has keys, in order.
func (h *Header) Covered() []int { return slices.Compact(slices.Sorted(slices.Values(h.ShardOf))) }

// Key returns a slot's key. Keys sort as their slots do.
func (h *Header) Key(tag Tag, slot Slot) string { return fmt.Sprintf("%s%08d", h.Prefix(tag), slot) }

// EventKind says what an Event marks.
type EventKind string

// The kinds of event.
const (
	Load      EventKind = "load"      // The workload ran. Write gaps are measured within it.
	Sweep     EventKind = "sweep"     // The final sweep ran to its end.
	Fault     EventKind = "fault"     // From a fault's start to its repair.
	Unclaimed EventKind = "unclaimed" // The write gap is not promised during this time.
	Dark      EventKind = "dark"      // Every process was killed, and some node did not listen yet.
	Assertion EventKind = "assertion" // A scenario's own check.
)

// Event is something that happened around the operations.
type Event struct {
	Kind       EventKind
	Start, End Time
	Text       string
	Failure    string `json:",omitempty"` // Why an assertion failed.
	Timed      bool   `json:",omitempty"` // The assertion is about time alone.
}

// History is one recorder's record. A session's operations are in the order in
// which it made them.
type History struct {
	Header
	Ops    []Op
	Events []Event
	Queues []Queue
	Torn   bool // The file ended inside a record.
}
