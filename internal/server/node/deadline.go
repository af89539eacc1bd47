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
