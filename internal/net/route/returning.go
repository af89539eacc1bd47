package route

import (
	"runtime"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/wire"
)

// Callers that each wait for a write come back together once a frame has answered many. The first wakes the connection's
// writer, which Go runs ahead of the others, so nearly each would get a frame of its own. The writer therefore lets
// them go first. See journal/write-stages.md.

const (
	// A yield can take long in a program that is short of processors, so fewer answers than manyReturning earn none.
	manyReturning = 16
	// mostReturning bounds the yields that are left over when a burst has ended.
	mostReturning = 4 * responseBatch
)

// returning is about how many of a connection's callers will soon write again. It changes under the router's lock.
type returning struct{ callers atomic.Int32 }

func (r *returning) answered(batch []wire.Response) {
	var writes int32
	for i := range batch {
		if batch[i].Verb == wire.Change && batch[i].Code == wire.OK {
			writes++
		}
	}
	if writes >= manyReturning {
		r.callers.Store(min(r.callers.Load()+writes, mostReturning))
	}
}

func (r *returning) sent(calls int) {
	if r.expected() {
		r.callers.Store(max(r.callers.Load()-int32(calls), 0))
	}
}

func (r *returning) expected() bool { return r.callers.Load() > 0 }

// gather lets the requests that are about to be submitted join n's next frame.
func (r *Router) gather(n *connection) {
	switch {
	case r.opts.Gather != nil:
		r.opts.Gather()
	case r.opts.Self == "" && n.returning.expected(): // A node's callers are in other processes.
		runtime.Gosched()
	}
}
