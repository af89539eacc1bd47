//go:build !cgo

package malloc

// Used reports that the program has a C heap.
const Used = false
