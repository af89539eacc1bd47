package route

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Even a refusal costs a gateway a part of a request, so a flood of them would leave it little time to serve. A client
// that it has refused therefore sheds its excess itself. The gates cannot do that, since each sees only one shard.

const (
	// Each request that is served widens a window by windowGain, and each that is refused narrows it by one. So about one in nine is refused.
	windowGain = 1.0 / 8
	// A window is lifted windowLife after the last refusal, or by an answer within promptAnswer, which an overloaded gateway never gives.
	windowLife   = 2 * time.Second
	promptAnswer = queuedDelay / 2
)

// GatewayBusy is how a gateway refuses when it is itself overloaded, and not some shard.
var GatewayBusy = wire.Refusal{Code: wire.Overloaded, Reason: "the gateway is asked for more than it can serve", Wait: queuedDelay}

// gatewayWindow bounds the attempts in flight to a gateway that is overloaded.
type gatewayWindow struct {
	size  float64
	until shard.Instant // It applies only before this.
}

func (w *gatewayWindow) admits(inFlight int, now shard.Instant) bool {
	return now >= w.until || float64(inFlight) < w.size
}

// refused takes the attempts that are still in flight.
func (w *gatewayWindow) refused(inFlight int, now shard.Instant) {
	size := float64(inFlight)
	if now < w.until {
		size = min(size, w.size-1)
	}
	w.size, w.until = max(size, 1), now.Add(windowLife)
}

func (w *gatewayWindow) served(took time.Duration) {
	w.size += windowGain
	if took < promptAnswer {
		w.until = 0
	}
}

// gatewayIsFull reports that a new call must be shed, since its gateway would only refuse it.
func (r *Router) gatewayIsFull(c *call, now shard.Instant) bool {
	if r.gateways == nil || c.gate == nil {
		return false
	}
	p := r.reader(r.groupOf(c.shard), now)
	return !p.window.admits(p.inFlight, now)
}
