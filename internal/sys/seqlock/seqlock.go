// Package seqlock lets readers copy memory that one writer at a time changes, with no store of their own.
// A reader notes a count, copies, and keeps the copy only if the count has not moved.
//
// A reader may see anything before it has checked, so it must bound every index that it takes from that memory.
// The race detector would report such reads of the Go heap. So use this for mapped memory, and for atomics.
package seqlock

import "sync/atomic"

// Count is odd while a writer is at work. Writers need a lock of their own.
type Count struct{ n atomic.Uint64 }

// Mark is a reading of a Count.
type Mark uint64

// Begin comes before a change.
func (c *Count) Begin() {
	c.n.Add(1)
	orderStores()
}

// End follows a change.
func (c *Count) End() { c.n.Add(1) }

// Mark comes before a reader's loads.
func (c *Count) Mark() Mark { return Mark(c.n.Load()) }

// Changing reports that a writer was at work, so that reading would be in vain.
func (m Mark) Changing() bool { return m&1 != 0 }

// Unchanged reports that no writer was at work from the mark until now, so the loads in between agree.
func (c *Count) Unchanged(since Mark) bool {
	orderLoads()
	return c.Mark() == since && !since.Changing()
}
