package wire

import (
	"iter"
	"reflect"
)

// Tally counts the frames and the messages that a Decoder has read.
type Tally struct {
	Frames, Messages uint64
	Items            uint64 // The shards that messages for many have listed, and the repeats.
	byKind           [maxKinds]uint64
}

// maxKinds bounds the kinds of message, and keeps each to one byte with its repeatBit.
const maxKinds = 64

// Kinds yields the name and the count of every kind of message, with its repeats.
func (t *Tally) Kinds() iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		for k, construct := range constructors {
			if !yield(reflect.TypeOf(construct().next()).Elem().Name(), t.byKind[k]) {
				return
			}
		}
	}
}
