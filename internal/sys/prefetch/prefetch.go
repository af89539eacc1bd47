// Package prefetch asks the processor for memory that is about to be used. It is
// only a hint: it reads nothing, never faults, and needs no lock.
//
// A node that sleeps between frames wakes with cold caches. In a virtual machine a
// miss then costs about 400 ns, and thirty that overlap cost little more than one.
// So the hot paths name all that they will touch, one level of pointers at a time,
// before they touch any of it. journal/cold-caches.md has the measurements.
package prefetch

import "unsafe"

// LongBatchBytes of entries may touch more than stays near. The state warms them itself, a part at a time.
const LongBatchBytes = 8 << 10

// Object fetches all of *p, which may be nil.
func Object[T any](p *T) {
	if p != nil {
		lines(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// Slice fetches the elements of s.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// Room fetches the place where the next n elements would be appended to s.
func Room[T any](s []T, n int) { Slice(s[len(s):min(len(s)+n, cap(s))]) }
