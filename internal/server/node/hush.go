package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// hush lets a leaf sleep through its feed. Nobody needs an entry there until a read
// comes, and a read takes all that has arrived first. So it sees no less than on a
// node that woke for every frame, and neither end pays for the wake-up.
type hush struct {
	mesh    *link.Mesh
	waiting *atomic.Int32 // Reads that wait. They need the wake-ups.
	pulled  atomic.Int64  // When the last pull began.

	mu     sync.Mutex
	feeder shard.NodeID
	awake  *time.Timer // Nil unless an operator watches.
}

// follow takes what core.Feeder now says.
func (h *hush) follow(feeder shard.NodeID) {
	h.mu.Lock()
	h.feeder = feeder
	h.mu.Unlock()
	h.review()
}

// stayAwake is for an operator who watches. A sleeping leaf with no reads applies
// entries late, and would show a lag that no reader could see.
func (h *hush) stayAwake(d time.Duration) {
	defer h.review()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.awake != nil {
		h.awake.Reset(d)
		return
	}
	h.awake = time.AfterFunc(d, func() {
		h.mu.Lock()
		h.awake = nil
		h.mu.Unlock()
		h.review()
	})
}

// review follows a change in whether any read waits, or an operator watches.
func (h *hush) review() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.waiting.Load() > 0 || h.awake != nil {
		h.mesh.Hush("")
	} else {
		h.mesh.Hush(h.feeder)
	}
}

// pull comes before a read. It serves all that have arrived by then.
func (h *hush) pull(arrival shard.Instant) {
	if h.mesh.Hushed() && shard.Instant(h.pulled.Load()) < arrival {
		h.pulled.Store(int64(clock.Now()))
		h.mesh.Pull()
	}
}
