// Package malloc bounds the C heap. Cascade needs no cgo, but go build turns it on
// wherever there is a C compiler, and Pebble then keeps its blocks on that heap.
package malloc
