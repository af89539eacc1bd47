package route

import "time"

// A router whose own process is short of time must not make that worse, either by letting its callers crowd out
// the answers, or by taking its own lateness for the nodes'. See journal/gateway-overload.md.

// ownDelaysPerRead is how often a read waits for a processor: to be packed, to have its answer read, and once to spare.
const ownDelaysPerRead = 3

// enter locks mu for a caller, and reports whether that had to wait. Only one caller at a time queues for mu itself.
// Otherwise thousands of them would stand before the few goroutines that send the frames and deliver the answers.
func (r *Router) enter() (waited bool) {
	if r.mu.TryLock() {
		return false
	}
	r.entry.Lock()
	defer r.entry.Unlock()
	r.mu.Lock()
	return true
}

// noteOwnDelay takes how long the latest frame has waited for a processor and the lock. It needs mu.
func (r *Router) noteOwnDelay(waited time.Duration) { r.ownDelay = min(waited, maxPause) }

// ownShare returns how much of a read's time is now spent in this process, and so is no reason to hedge.
func (r *Router) ownShare() time.Duration { return ownDelaysPerRead * r.ownDelay }
