package node

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// overdue is rule W4. It refuses a write that comes after its deadline, when its caller
// has given up and may have written again, and its shard may have forgotten its id.
func overdue(req *wire.Request, now shard.Instant) *wire.Refusal {
	if req.Deadline == 0 || now <= req.Deadline {
		return nil
	}
	return wire.Refuse(wire.Unavailable, "the write came %v after its deadline", now.Sub(req.Deadline).Round(time.Millisecond))
}

// readings holds how much time the node's clock was known to have lost when a connection last read it, and at the
// reading before. The sender may not have the last one yet, so its deadlines count from the earlier.
type readings struct{ earlier, last time.Duration }

func (r *readings) add(lost time.Duration) { r.earlier, r.last = r.last, lost }

// steady moves a request's deadline to a clock that includes the lost time, so that no later stop lengthens it.
func (r *readings) steady(req *wire.Request) {
	if req.Deadline != 0 {
		req.Deadline = max(req.Deadline, req.Deadline.Add(r.earlier)) // The sum may overflow.
	}
}

func (n *node) lostTime() time.Duration { return n.engine.clockChecks.load().Lost }
