package walltime

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAfterAPauseOneWrongHostShortensNoLife(t *testing.T) {
	const start, pause, behind = shard.WallTime(1_000_000), 4000, 6000
	var c Clock
	now := shard.Instant(time.Second)
	c.Observe("other", start, now, now)
	c.Vote(now, start)

	now, wall := now.Add(time.Millisecond), start+pause
	c.Sure(now, wall)
	c.Observe("other", wall-behind, now, now)
	c.Vote(now, wall)
	if got, want := c.At(now, wall), (Span{wall - behind, wall}); got != want {
		t.Errorf("the time is %v, want %v", got, want)
	}
}
