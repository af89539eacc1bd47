package bench

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// digest stands for a value. No two writes of one key have the same digest.
type digest uint64

// span is a fact about one key: it held this value from the position that wrote
// it until at least a later one. A read and an acknowledged write both give a
// span, so it does not matter which of the two reaches the checker first. A key
// that does not exist yet has version zero.
type span struct {
	version shard.Position
	until   shard.Position
	value   digest
}

// repeatDepth is how many of a key's newest writes are searched for a write
// that was applied twice.
const repeatDepth = 256

// history is what is known of one key.
//
// Invariant: its spans are disjoint and in order, with newest last.
type history struct {
	newest span // Inline, because nearly every read concerns it.
	older  []span
}

// extend records s if it only repeats or prolongs the newest span.
func (h *history) extend(s span) bool {
	if s.version != h.newest.version || s.value != h.newest.value {
		return false
	}
	h.newest.until = max(h.newest.until, s.until)
	return true
}

// add records s, or says which earlier fact it contradicts. It forgets values
// that were replaced at or before horizon.
func (h *history) add(s span, horizon shard.Position) error {
	if h.newest.version == 0 && h.newest.until == 0 {
		h.newest = s
		return nil
	}
	spans := append(h.older, h.newest) //nolint:gocritic // Stored back below.
	spans, err := merge(spans, s)
	for len(spans) > 1 && spans[1].version <= horizon {
		spans = spans[1:]
	}
	last := len(spans) - 1
	h.older, h.newest = spans[:last], spans[last]
	return err
}

// holds reports whether one of the key's newest values is this one.
func (h *history) holds(value digest) bool {
	return h.newest.value == value || repeats(h.older, value) >= 0
}

func merge(spans []span, s span) ([]span, error) {
	i, known := slices.BinarySearchFunc(spans, s.version, func(s span, v shard.Position) int {
		return cmp.Compare(s.version, v)
	})
	next := i
	if known {
		next++
	}
	switch {
	case next < len(spans) && spans[next].version <= s.until:
		return spans, hidden(s, spans[next])
	case i > 0 && spans[i-1].until >= s.version:
		return spans, hidden(spans[i-1], s)
	case known && spans[i].value != s.value:
		return spans, fmt.Errorf("version %d has two different values", s.version)
	case known:
		spans[i].until = max(spans[i].until, s.until)
		return spans, nil
	}
	if j := repeats(spans, s.value); j >= 0 {
		return spans, fmt.Errorf("one write appears at positions %d and %d", spans[j].version, s.version)
	}
	return slices.Insert(spans, i, s), nil
}

func hidden(old, write span) error {
	return fmt.Errorf("version %d was seen at position %d, which hides the write at %d", old.version, old.until, write.version)
}

// repeats returns the index of a recent span with this value, or -1.
func repeats(spans []span, value digest) int {
	for i := len(spans) - 1; i >= max(0, len(spans)-repeatDepth); i-- {
		if spans[i].value == value {
			return i
		}
	}
	return -1
}
