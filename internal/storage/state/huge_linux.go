package state

import (
	"os"

	"golang.org/x/sys/unix"
)

// adviseHugePages spares lookups in a large ring most of their page-table walks.
// It returns the part of the ring that has them, from the start of a page.
func adviseHugePages(ring []byte) (huge []byte) {
	if len(ring) <= 2*smallRingBytes {
		return nil
	}
	huge = ring[smallRingBytes-pastBoundary(ring, os.Getpagesize()):]
	_ = unix.Madvise(huge, unix.MADV_HUGEPAGE) // Only advice.
	return huge
}

// populate takes the page faults of memory that is about to be written.
func populate(pages []byte) { _ = unix.Madvise(pages, unix.MADV_POPULATE_WRITE) }

// collapse moves memory that is in use onto huge pages, from Linux 6.1 on.
func collapse(memory []byte) {
	if size := os.Getpagesize(); len(memory) > size {
		pages := memory[(size-pastBoundary(memory, size))%size:]
		_ = unix.Madvise(pages, unix.MADV_HUGEPAGE) // So that it is one mapping with the rest of its ring.
		_ = unix.Madvise(pages, unix.MADV_COLLAPSE)
	}
}
