package cascade

import (
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/clock"
	"github.com/cascade-kv/cascade/internal/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// doubts words the failures of writes that have a RequestID. Any such call may be the repeat
// of one that can still commit, from this client or another. A refusal speaks only for the
// call that met it, so it must not tell the caller that the write never happens.
type doubts struct {
	// until is when the shards forget the last named write that this client left unsettled.
	until atomic.Int64
}

// widen makes the failure of one call true of every call under its name.
func (d *doubts) widen(failure *Error) {
	if failure == nil {
		return
	}
	now := clock.Now()
	switch failure.Code {
	case wire.Unknown, wire.Unavailable, wire.Overloaded, wire.NoCopy:
		d.until.Store(int64(now.Add(time.Duration(shard.RequestMemory) * time.Millisecond)))
		failure.MakeUnknown()
	case wire.NoAuth, wire.NoPerm:
		if now < shard.Instant(d.until.Load()) { // The token may have been good until then.
			failure.MakeUnknown()
		}
	default: // Bad input, for which an earlier call was refused too.
	}
}

// namedFunc is the writtenFunc of a write that has a RequestID.
type namedFunc struct {
	doubts *doubts
	done   writtenFunc
}

func (f namedFunc) Receive(r *route.Result) {
	f.doubts.widen(r.Err)
	f.done.Receive(r)
}
