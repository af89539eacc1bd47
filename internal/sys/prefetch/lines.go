//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines fetches every cache line of the size bytes at p. Go has no way to say
// this, and a plain load would hold up the instructions behind it.
//
//go:noescape
func lines(p unsafe.Pointer, size uintptr)
