//go:build !amd64 && !arm64

package seqlock

import "sync/atomic"

// On Go's other processors, an atomic store and an atomic load after it have a full fence between them.
func fence() {
	var own atomic.Uint32
	own.Store(1)
	own.Load()
}

func orderLoads() { fence() }

func orderStores() { fence() }
