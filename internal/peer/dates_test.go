package peer

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestOneStopOfTheClockIsFoundOnce(t *testing.T) {
	bug := knownbug.Open(t, "stop-is-found-for-ever")
	began := shard.Instant(time.Hour)
	local := &Local{Now: began}
	p := NewTable(local, nil).Get("other")
	p.clock.Observe(began, began, began)
	hearAfter := func(d time.Duration) {
		local.Now = began.Add(d)
		p.noticeStop(local.Now.Add(time.Second))
	}
	if hearAfter(time.Second); local.StoppedAt != local.Now {
		t.Fatal("a stop of a second was not found")
	}
	if hearAfter(time.Minute); local.StoppedAt == local.Now {
		bug.Error("it was found again a minute later")
	}
}
