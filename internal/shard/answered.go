package shard

import (
	"bytes"
	"encoding/binary"
)

// A shard must remember a request id for minutes, or a late duplicate would apply again. It needs the
// write's outcome only until the sender has it. So a sender that counts its ids says with each write how
// far its earlier writes to that shard have ended, and every copy then drops their outcomes (W2).

// Sender is the part of a counted RequestID that all ids of one process share. It is random.
type Sender uint64

// Serial is the part of a counted RequestID that rises with each write to a shard.
type Serial uint64

// Answered tells which outcomes a sender no longer needs: those of all its writes to the shard
// whose Serial lies this far or further below the present write's. Zero says nothing.
type Answered uint64

// CountedID returns the id of a sender's write.
func CountedID(sender Sender, serial Serial) (id RequestID) {
	binary.LittleEndian.PutUint64(id[:], uint64(serial))
	binary.LittleEndian.PutUint64(id[8:], uint64(sender))
	return id
}

// Sender is for an id that is counted.
func (id RequestID) Sender() Sender { return Sender(binary.LittleEndian.Uint64(id[8:])) }

// Serial is for an id that is counted.
func (id RequestID) Serial() Serial { return Serial(binary.LittleEndian.Uint64(id[:])) }

// AnsweredUpTo returns the Serial up to which the receipt's sender needs no more outcomes, or zero.
func (r *Receipt) AnsweredUpTo() Serial {
	if serial := r.Request.Serial(); r.Answered != 0 && Serial(r.Answered) < serial {
		return serial - Serial(r.Answered)
	}
	return 0
}

// maxKeptOutcome is the size up to which dropping an outcome would save less than it costs.
const maxKeptOutcome = 8

// Droppable reports that the outcome is worth dropping once its sender has it.
func (p PackedOutcome) Droppable() bool { return len(p) > maxKeptOutcome }

// Dropped stands for an outcome that its sender no longer needs. It must not be changed.
var Dropped = Outcome{Failure: OutcomeDropped}.Pack()

// IsDropped reports that p is Dropped.
func (p PackedOutcome) IsDropped() bool { return bytes.Equal(p, Dropped) }
