package control

import (
	"sync/atomic"
	"time"

	"google.golang.org/grpc/connectivity"
)

// nearness is what a pool knows of the way to one member.
type nearness struct {
	trip         atomic.Int64 // The shortest time that a connect has taken.
	passedOverAt atomic.Pointer[time.Time]
}

func (n *nearness) connectedIn(taken time.Duration) {
	if known := n.trip.Load(); known == 0 || int64(taken) < known {
		n.trip.Store(int64(taken))
	}
}

func (n *nearness) passedOver() bool {
	at := n.passedOverAt.Load()
	return at != nil && time.Since(*at) < passedOverFor
}

// preferNearest returns the endpoint for a call. A swap by way of another region can take
// three times as long, and which member connected or answered first is often chance.
func (p *pool) preferNearest() *endpoint {
	was := p.preferred.Load()
	best := was
	for _, e := range p.all() {
		gain := time.Duration(best.trip.Load() - e.trip.Load())
		if gain >= nearerBy && !e.passedOver() && e.conn.GetState() == connectivity.Ready && p.strain.Load() == 0 {
			best = e
		}
	}
	p.preferred.CompareAndSwap(was, best)
	return best
}

// passOver prefers another endpoint to one that has not answered in time. If the call began before the store's
// opening, that was chance, so the next call goes to the nearest member again.
func (p *pool) passOver(slow, to *endpoint, beforeOpening bool) {
	if slow == to {
		return
	}
	if !beforeOpening {
		slow.passedOverAt.Store(new(time.Now()))
	}
	p.preferred.CompareAndSwap(slow, to)
}
