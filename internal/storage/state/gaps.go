package state

import (
	"bytes"
	"context"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A flush makes a range only of many deletes. Those that come a few at a time form
// a gap only together. The scan that has to cross it reports it.

// longGap is how many deleted rows in a row are worth a file of their own.
const longGap = 4096

// gapFinder counts the deleted rows that a scan has passed since its last live one.
type gapFinder struct {
	passed      int
	first, last []byte
}

func (f *gapFinder) pass(key []byte) {
	isFirst := f.passed == 0
	f.passed += rowsIn(key)
	if isFirst {
		f.first = append(f.first[:0], key...)
	} else if f.passed >= longGap {
		f.last = append(f.last[:0], key...)
	}
}

// end reports a long gap, unless another is waiting.
func (f *gapFinder) end(gaps chan<- keySpan) {
	if f.passed < longGap {
		return
	}
	low, high := f.first, f.last
	if bytes.Compare(low, high) > 0 {
		low, high = high, low
	}
	select {
	case gaps <- keySpan{bytes.Clone(low), successor(high)}:
	default:
	}
}

// bridgeGaps runs until the store closes or fails.
func (s *Store) bridgeGaps(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case gap := <-s.disk.gaps:
			if !s.disk.cramped() && (!s.disk.awaitCompactions(ctx.Done()) || s.bridge(gap) != nil) {
				return
			}
		}
		select {
		case <-s.disk.gaps: // It is likely to be the same one.
		default:
		}
		_ = clock.Sleep(ctx, bridgeRest)
	}
}

// bridge lays a range over a gap, unless a row has been flushed into it since.
func (s *Store) bridge(gap keySpan) error {
	s.flusher.mu.Lock()
	defer s.flusher.mu.Unlock()
	if err := s.disk.err(); err != nil {
		return err
	}
	s.opts.Busy(true)
	defer s.opts.Busy(false)
	files, err := s.disk.readSpan(nil, gap.low, gap.high)
	if err != nil {
		return err
	}
	// Without its deletes, the shard has been replaced.
	stillThere := !files.first() && files.gap.passed > 0
	if err := files.finish(nil); err != nil || !stillThere {
		return err
	}
	file := s.disk.stage()
	defer file.discard()
	file.deleteRange(gap.low, gap.high)
	return s.disk.add(nil, file)
}
