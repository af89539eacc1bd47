// Package stamp times writes through every stage, in all processes. It is an experiment: see journal/write-rate.md.
package stamp

import (
	"fmt"
	"os"
	"runtime/metrics"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

type event struct{ at, kind, a, b int64 }

var (
	events []event
	next   atomic.Int64
)

// On reports that a switch is set.
func On(name string) bool { return strings.Contains(os.Getenv("SWITCHES"), name) }

func init() {
	const size = 256 << 20
	if dir := os.Getenv("STAMPS"); dir != "" {
		f, _ := os.Create(fmt.Sprint(dir, "/", os.Getpid()))
		b, _ := syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
		clear(b[:size/8])
		events = unsafe.Slice((*event)(unsafe.Pointer(&b[0])), size/32)
		go func() { // The file is written once the load has ended.
			for last := int64(0); ; last = next.Load() {
				m := []metrics.Sample{{Name: "/gc/heap/allocs:objects"}, {Name: "/gc/heap/tiny/allocs:objects"}, {Name: "/gc/heap/allocs:bytes"}}
				metrics.Read(m)
				At('M', int64(m[0].Value.Uint64()+m[1].Value.Uint64()), int64(m[2].Value.Uint64()))
				if time.Sleep(50 * time.Millisecond); last > 1000 && next.Load()-last < 20 {
					_, _ = f.Write(b[:32*min(last, size/32)])
					return
				}
			}
		}()
	}
}

// Now is the stamps' clock.
func Now() int64 { return time.Now().UnixNano() }

// At notes an event.
func At(kind byte, a, b int64) {
	if events != nil {
		if i := next.Add(1) - 1; i < int64(len(events)) {
			events[i] = event{Now(), int64(kind), a, b}
		}
	}
}
