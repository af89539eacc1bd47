// Package heap keeps a process within its memory, by setting the collector's limit after each collection.
//
// The limit is what the process may have, less all that it has outside Go's heap. A burst of requests does not raise it further.
// The process is then Short, and its servers read fewer large frames and refuse large writes, until the burst has drained. The limit gives way only to
// what stays in use for seconds, since collecting without pause would turn a shortage of memory into an outage.
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/sys/threads"
)

const (
	// startedAfter is when a server has usually run all that only its start needs.
	startedAfter = 3 * time.Second
	// recheckAfter is how soon a process that is short collects again. Refusals make too little garbage to cause that.
	recheckAfter = 50 * time.Millisecond
	// A process that uses less than one part in idleShare of a core is idle.
	idleShare = 25
)

var short atomic.Bool

// Short reports that a burst has nearly filled the heap. It is false in a process that has not called Limit.
func Short() bool { return short.Load() }

// Limit keeps the whole process within these bytes, unless GOMEMLIMIT says otherwise.
// Of those, it will come to have at least unmanaged outside Go's heap, in caches of its own.
func Limit(bytes, unmanaged int64) {
	time.AfterFunc(startedAfter, unmapProgram)
	if os.Getenv("GOMEMLIMIT") == "" {
		w := &watcher{budget: budget{bytes: bytes, unmanaged: unmanaged}, collectedAt: time.Now()}
		w.recheck = time.AfterFunc(recheckAfter, runtime.GC)
		w.afterCollection()
	}
}

// watcher runs after each collection, and never twice at once.
type watcher struct {
	budget      budget
	recheck     *time.Timer
	collectedAt time.Time
	cpu         time.Duration // Used by the process until collectedAt.
}

func (w *watcher) afterCollection() {
	now, cpu := time.Now(), threads.CPU()
	if (cpu-w.cpu)*idleShare < now.Sub(w.collectedAt) {
		unmapProgram() // The collector has touched the tables of every type and function that it met.
	}
	w.collectedAt, w.cpu = now, cpu

	limit, isShort := w.budget.judge(measure(), now)
	debug.SetMemoryLimit(limit)
	short.Store(isShort)
	if isShort {
		w.recheck.Reset(recheckAfter)
	} else {
		w.recheck.Stop()
	}
	runtime.AddCleanup(new(*byte), (*watcher).afterCollection, w)
}

func measure() usage {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/metadata/other:bytes"},
	}
	metrics.Read(samples)
	bytes := func(s metrics.Sample) int64 { return int64(s.Value.Uint64()) }
	u := usage{unmanaged: residentBytes() - (bytes(samples[0]) - bytes(samples[1]))}
	for _, s := range samples[2:] {
		u.live += bytes(s)
	}
	return u
}
