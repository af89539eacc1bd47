package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/core"
)

func TestThePastGivesWayOnceWritesWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var urgent atomic.Bool
		ctx, stop := untilUrgent(t.Context(), func() core.Urgency {
			if urgent.Load() {
				return core.Urgent
			}
			return core.Yielding
		})
		defer stop()
		if time.Sleep(time.Minute); ctx.Err() != nil {
			t.Fatal("it has ended while no write waits")
		}
		urgent.Store(true)
		if time.Sleep(time.Second); ctx.Err() == nil {
			t.Error("it goes on while writes wait")
		}
	})
}
