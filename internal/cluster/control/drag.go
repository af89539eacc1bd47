package control

import (
	"context"
	"os"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// dragSamples is how many timings a member goes by, so that a hiccup or two count for nothing.
const dragSamples = 5

// dragMeter times what a member's own machine would add to a write: the waits for a processor, its disk and its database.
type dragMeter struct {
	mu      sync.Mutex
	samples [dragSamples]time.Duration
	next    int
	due     time.Time // When the next sample begins, or has begun.
}

// run takes samples until ctx ends. The store is idle until a failover, so its own writes would tell too late.
func (d *dragMeter) run(ctx context.Context, server *etcdserver.EtcdServer, changingFile string) {
	for ctx.Err() == nil {
		d.take(func() {
			if clock.Sleep(ctx, dragEvery) == nil {
				whileOpen(ctx, server, func() bool { mimicWrite(server, changingFile); return true })
			}
		})
	}
}

func mimicWrite(server *etcdserver.EtcdServer, changingFile string) {
	if file, err := os.Open(changingFile); err == nil {
		defer file.Close()
		if !server.Cfg.UnsafeNoFsync {
			_ = file.Sync() // Only its time matters.
		}
	}
	writes := server.Backend().BatchTx()
	writes.LockOutsideApply()
	writes.Unlock()
}

// take notes by how much a probe outlasts dragEvery.
func (d *dragMeter) take(probe func()) {
	d.mu.Lock()
	d.due = time.Now().Add(dragEvery)
	d.mu.Unlock()
	probe()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.samples[d.next] = time.Since(d.due)
	d.next, d.due = (d.next+1)%dragSamples, time.Time{}
}

// drag returns the median. A sample counts while it is still being taken.
func (d *dragMeter) drag() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	samples := d.samples
	if !d.due.IsZero() {
		samples[d.next] = max(samples[d.next], time.Since(d.due))
	}
	slices.Sort(samples[:])
	return samples[dragSamples/2]
}
