package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// lazyFeed lets a leaf sleep through its feed. Nobody needs an entry there until a read
// comes, and a read takes all that has arrived first. So it sees no less than on a
// node that woke for every frame, and neither end pays for the wake-up.
type lazyFeed struct {
	mesh    *link.Mesh
	waiting *atomic.Int32 // Reads that wait. They need the wake-ups.
	pulled  atomic.Int64  // When the last pull began.

	mu     sync.Mutex
	feeder shard.NodeID
	awake  *time.Timer // Nil unless an operator watches.
}

// follow takes what core.Feeder now says.
func (f *lazyFeed) follow(feeder shard.NodeID) {
	f.mu.Lock()
	f.feeder = feeder
	f.mu.Unlock()
	f.review()
}

// stayAwake is for an operator who watches. A sleeping leaf with no reads applies
// entries late, and would show a lag that no reader could see.
func (f *lazyFeed) stayAwake(d time.Duration) {
	defer f.review()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.awake != nil {
		f.awake.Reset(d)
		return
	}
	f.awake = time.AfterFunc(d, func() {
		f.mu.Lock()
		f.awake = nil
		f.mu.Unlock()
		f.review()
	})
}

// review follows a change in whether any read waits, or an operator watches.
func (f *lazyFeed) review() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.waiting.Load() > 0 || f.awake != nil {
		f.mesh.ReadLazily("")
	} else {
		f.mesh.ReadLazily(f.feeder)
	}
}

// pull comes before a read. It serves all that have arrived by then.
func (f *lazyFeed) pull(arrival shard.Instant) {
	if f.mesh.ReadsLazily() && shard.Instant(f.pulled.Load()) < arrival {
		f.pulled.Store(int64(clock.Now()))
		f.mesh.Pull()
	}
}
